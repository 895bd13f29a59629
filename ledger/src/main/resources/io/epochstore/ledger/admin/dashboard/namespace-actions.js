// The changes of namespaces. A change is submitted only for the state whose dry run the user has confirmed.

import { createIdempotencyKey, submitOperation } from './api.js';
import { openPrompt, showPreviewError, showResult, takeReason } from './dialog.js';
import { addDataListener, createElement, getElement } from './dom.js';
import { describePreview, fetchPreview, isCoveredBy, retryOnNewEpoch } from './namespace-preview.js';

/** Each dry run commits a ledger entry, so one follows only a pause in the typing. */
const PREVIEW_DELAY_MILLIS = 300;

const QUOTA_UNITS = ['B', 'KiB', 'MiB', 'GiB', 'TiB'];

/** Runs when a field of the open dialog changes. */
let onFieldInput = () => {};

export function addNamespaceListeners() {
  addDataListener('click', 'create-namespace', promptForCreation);
  addDataListener('click', 'edit-namespace', (json) => promptForLimits(JSON.parse(json)));
  addDataListener('click', 'delete-namespace', (json) => promptForDeletion(JSON.parse(json)));
  addDataListener('input', 'field', () => onFieldInput());
}

function promptForCreation() {
  promptForChange({
    title: 'Create a namespace',
    confirmLabel: 'Create',
    paragraphs: [createField('namespace', 'Name', '', 'lowercase letters, digits, ".", "_" and "-"'), createLimitFields('', '', true)],
    createRequest: ({ namespace, retention, quota }) =>
      namespace && { type: 'create_namespace', namespace, retention: retention || 'none', quota: quota || 'none' },
  });
}

/** Sends only the fields that the user has changed, since a retention replaces a pending one. */
function promptForLimits({ id, name, retention, quotaBytes, pendingRetention }) {
  const oldValues = { retention: retention ?? '', quota: quotaBytes === null ? '' : formatQuota(quotaBytes) };
  promptForChange({
    title: `Edit namespace ${name}`,
    confirmLabel: 'Apply',
    namespaceId: id,
    paragraphs: [
      createLimitFields(oldValues.retention, oldValues.quota, id !== 0),
      pendingRetention && createElement('p', { class: 'warning' }, `A retention of ${pendingRetention} is pending. Another retention cancels it.`),
    ],
    createRequest: (values) => {
      const changes = Object.entries(values).filter(([key, value]) => value !== oldValues[key]).map(([key, value]) => [key, value || 'none']);
      return changes.length > 0 && { type: 'update_namespace', namespace: name, ...Object.fromEntries(changes) };
    },
  });
}

function promptForDeletion({ id, name }) {
  promptForChange({
    title: `Delete namespace ${name}`,
    confirmLabel: `Delete ${name}`,
    namespaceId: id,
    paragraphs: createElement('p', { class: 'muted' },
      'It refuses writes and checks at once. Blobs that another namespace has stay there.'),
    createRequest: () => ({ type: 'delete_namespace', namespace: name }),
  });
}

/** `createRequest(values)` returns a false value while the fields ask for no change. */
function promptForChange({ title, confirmLabel, namespaceId, paragraphs, createRequest }) {
  const listFields = () => [...getElement('action-description').querySelectorAll('[data-field]')];
  const setFieldsDisabled = (isDisabled) => listFields().forEach((field) => field.toggleAttribute('disabled', isDisabled));
  let request = null;
  let shownPreview = null;
  /** The submission whose outcome is unknown. A retry must repeat it exactly. */
  let submission = null;
  let timer;

  const showPreview = (preview, prefix = '') => {
    shownPreview = preview;
    const { text, hasWarning } = describePreview(preview);
    showResult(prompt, true, hasWarning || prefix ? 'warning' : 'ok', prefix + text);
  };
  const submitAsConfirmed = async () => {
    if (!submission) {
      const preview = await fetchPreview(request, namespaceId);
      if (!shownPreview || !isCoveredBy(preview, shownPreview)) {
        showPreview(preview, shownPreview ? 'The namespace has changed; confirm again. ' : '');
        return false;
      }
      submission = { body: { ...request, reason: takeReason(), expected_epoch: preview.epoch }, key: createIdempotencyKey() };
    }
    try {
      await submitOperation(submission.body, submission.key);
    } catch (error) {
      // The ledger looks for the key first, so no attempt with it has had an effect, and none can at a later epoch.
      if (error.body?.code === 'EPOCH_MISMATCH') {
        submission = null;
        prompt.isOutcomeUnknown = false;
      }
      throw error;
    }
    return true;
  };
  const prompt = openPrompt({
    title,
    paragraphs,
    confirmLabel,
    isIrreversible: false,
    hasReason: true,
    submit: async () => {
      setFieldsDisabled(true);
      try {
        return await retryOnNewEpoch(submitAsConfirmed);
      } catch (error) {
        if (submission) throw error;
        showFailedPreview(prompt, error);
        return false;
      } finally {
        setFieldsDisabled(submission !== null);
      }
    },
  });
  const runPreview = async (previewedRequest) => {
    try {
      const preview = await fetchPreview(previewedRequest, namespaceId);
      if (previewedRequest === request) showPreview(preview);
    } catch (error) {
      if (previewedRequest === request) showFailedPreview(prompt, error);
    }
  };
  onFieldInput = () => {
    clearTimeout(timer);
    shownPreview = null;
    request = createRequest(Object.fromEntries(listFields().map((field) => [field.dataset.field, field.value.trim()])));
    showResult(prompt, false, 'muted', request ? 'Checking…' : 'Nothing to change yet.');
    if (request) timer = setTimeout(runPreview, PREVIEW_DELAY_MILLIS, request);
  };
  onFieldInput();
}

/** After a temporary failure, the confirmation repeats the dry run. */
function showFailedPreview(prompt, error) {
  if (error.status === 503 || error.body.code === 'EPOCH_MISMATCH') {
    showResult(prompt, true, 'critical', `The dry run failed: ${error.message}. Nothing has changed.`);
  } else {
    showPreviewError(prompt, error, true);
  }
}

function createLimitFields(retention, quota, canExpire) {
  return [
    canExpire && createField('retention', 'Retention, from a blob\'s last write or check', retention, 'permanent, or such as 14d'),
    createField('quota', 'Quota, for one copy of each blob', quota, 'none, or such as 2TiB'),
  ];
}

function createField(key, label, value, placeholder) {
  return createElement('label', {}, label, createElement('input', { 'data-field': key, value, placeholder, autocomplete: 'off' }));
}

/** Returns the exact quota in the syntax of the admin API. */
function formatQuota(byteCount) {
  const unitIndex = QUOTA_UNITS.findLastIndex((_, index) => byteCount % 1024 ** index === 0);
  return `${byteCount / 1024 ** unitIndex}${QUOTA_UNITS[unitIndex]}`;
}
