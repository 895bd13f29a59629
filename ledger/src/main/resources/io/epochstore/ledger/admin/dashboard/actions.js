// The actions on the selected nodes. Each is previewed with a dry run, and takes effect only when it is confirmed.

import { cancelOperation, createIdempotencyKey, previewOperation, submitOperation } from './api.js';
import { addDataListener, createElement, getElement, renderInto } from './dom.js';
import { formatBytes, formatConstant, formatCount, formatNames } from './format.js';
import { createBlockers } from './operations.js';

const ACTIONS = {
  add: {
    description: 'Admits the nodes, and moves their share of the data to them.',
    isApplicable: (node) => node.state === 'PENDING',
  },
  maintenance: {
    description: 'Substitutes take new writes, and stored data stays. Stop the nodes only once they are safe to stop.',
    isApplicable: (node) => node.state === 'ACTIVE',
  },
  drain: {
    description: 'Copies the data elsewhere. The nodes keep it until they are retired.',
    isApplicable: (node) => node.state === 'ACTIVE' || node.state.endsWith('MAINTENANCE'),
  },
  resume: {
    description: 'Ends a maintenance or a drain.',
    isApplicable: (node) => node.state.endsWith('MAINTENANCE') || node.state.startsWith('DRAIN'),
  },
  retire: {
    description: 'Drains live nodes or repairs dead ones, and then removes them for good.',
    isApplicable: (node) => node.state !== 'RETIRED',
    isIrreversible: true,
  },
  declare_loss: {
    description: 'Accepts that these nodes\' data is gone. Blobs that only they held will read as not found.',
    // A node that is up may have lost its disk. But the selection of a whole rack means its silent nodes.
    isApplicable: (node) => node.state !== 'RETIRED' && node.state !== 'PENDING'
      && (node.health !== 'UP' || selectedNodes.every(({ health }) => health === 'UP')),
    isIrreversible: true,
  },
};

let selectedNodes = [];

/**
 * What the dialog is showing, as `{submit}`, or null. A response that belongs to an earlier one is ignored. `submit`
 * resolves to whether the request was accepted.
 */
let currentPrompt = null;

export function addActionListeners() {
  addDataListener('click', 'action', promptForOperation);
  addDataListener('click', 'cancel', (id, event) => promptForCancellation(id, event.target.dataset.title));
  getElement('action-close').addEventListener('click', () => getElement('action-dialog').close());
  getElement('action-form').addEventListener('submit', confirmPrompt);
}

export function renderActionBar(nodes) {
  selectedNodes = nodes;
  renderInto('action-bar', nodes.length > 0 && [
    createElement('strong', {}, `${formatCount(nodes.length, 'node')} selected`),
    Object.entries(ACTIONS).map(([type, action]) => createElement('button',
      { 'data-action': type, title: action.description, disabled: !nodes.some(action.isApplicable) },
      `${formatConstant(type)}…`)),
    createElement('button', { 'data-select': '[]' }, 'Clear'),
  ]);
}

async function promptForOperation(type) {
  const { description, isApplicable, isIrreversible = false } = ACTIONS[type];
  const names = selectedNodes.filter(isApplicable).map((node) => node.name);
  const request = { type, nodes: names };
  const idempotencyKey = createIdempotencyKey();
  let shownPreview = null;
  let isSubmitted = false;
  const prompt = openPrompt({
    title: `${formatConstant(type)} ${formatNames(names, isIrreversible ? Infinity : 12)}`,
    description: isIrreversible ? `${description} This cannot be undone.` : description,
    confirmLabel: `${formatConstant(type)}: ${formatCount(names.length, 'node')}`,
    isIrreversible,
    hasReason: true,
    submit: async () => {
      // No safety check limits a declared loss, so it must not exceed what the user has seen. An `expected_epoch` would
      // fail throughout a repair, which makes several epochs a second.
      if (type === 'declare_loss' && !isSubmitted) {
        const preview = await previewOperation(request);
        if (preview.affected_partitions > shownPreview.affected_partitions) {
          showPreview(preview, 'The cluster has changed; confirm again. ');
          return false;
        }
      }
      isSubmitted = true;
      // A retry must repeat the request exactly, so the reason is read once.
      request.reason ??= getElement('reason').value;
      getElement('reason').disabled = true;
      await submitOperation(request, idempotencyKey);
      document.dispatchEvent(new Event('operation-accepted'));
      return true;
    },
  });
  const showPreview = (preview, prefix = '') => {
    shownPreview = preview;
    showResult(prompt, true, isIrreversible ? 'warning' : 'ok', prefix + describePreview(preview), preview.blockers);
  };
  showResult(prompt, false, 'muted', 'Running the safety checks…');
  try {
    showPreview(await previewOperation(request));
  } catch (error) {
    showError(prompt, error, false);
  }
}

function promptForCancellation(id, title) {
  openPrompt({
    title: `Cancel operation #${id}`,
    description: title,
    confirmLabel: 'Cancel the operation',
    isIrreversible: false,
    hasReason: false,
    submit: () => cancelOperation(id).then(() => true),
  });
}

function describePreview(preview) {
  // The nodes of an add have no partitions yet.
  const partitions = formatCount(preview.type === 'add' ? preview.partitions_left : preview.affected_partitions, 'partition');
  return preview.type === 'declare_loss'
    ? `Dry run: accepted. ${partitions} may lose blobs.`
    : `Dry run: accepted. It affects ${partitions} and moves about ${formatBytes(preview.bytes_left)}.`;
}

function openPrompt({ title, description, confirmLabel, isIrreversible, hasReason, submit }) {
  getElement('action-form').reset();
  renderInto('action-title', title);
  renderInto('action-description', description);
  renderInto('action-confirm', confirmLabel);
  renderInto('action-result');
  getElement('action-confirm').disabled = false;
  getElement('action-confirm').classList.toggle('destructive', isIrreversible);
  getElement('reason').disabled = false;
  getElement('reason-label').hidden = !hasReason;
  getElement('action-dialog').showModal();
  currentPrompt = { submit };
  return currentPrompt;
}

async function confirmPrompt(event) {
  event.preventDefault();
  const prompt = currentPrompt;
  showResult(prompt, false, 'muted', 'Submitting…');
  try {
    if (await prompt.submit() && prompt === currentPrompt) getElement('action-dialog').close();
    else reopenPrompt(prompt);
  } catch (error) {
    reopenPrompt(prompt);
    showError(prompt, error, error.isOutcomeUnknown);
  }
}

/** The user may have closed the dialog during a submission, and must still see that it did not take effect. */
function reopenPrompt(prompt) {
  if (prompt === currentPrompt) getElement('action-dialog').showModal();
}

function showError(prompt, error, canRetry) {
  if (error.body.code === 'UNSAFE') {
    showResult(prompt, false, 'critical', 'Refused as unsafe. Nothing has changed.', error.body.blockers);
  } else if (canRetry) {
    showResult(prompt, true, 'warning', `The outcome is unknown: ${error.message}. Confirming again is safe.`);
  } else {
    showResult(prompt, false, 'critical', `Not accepted: ${error.message}.`);
  }
}

function showResult(prompt, canConfirm, className, message, blockers = []) {
  if (prompt !== currentPrompt) return;
  getElement('action-confirm').disabled = !canConfirm;
  renderInto('action-result', createElement('p', { class: `result ${className}` }, message), createBlockers(blockers));
}
