// The actions on the selected nodes. Each is previewed with a dry run, and takes effect only when it is confirmed.

import { cancelOperation, createIdempotencyKey, getDocument, previewOperation, submitOperation } from './api.js';
import { createChangeButton } from './controls.js';
import { openPrompt, showPreviewError, showResult, takeReason } from './dialog.js';
import { addDataListener, createElement, renderInto } from './dom.js';
import { formatBytes, formatConstant, formatCount, formatInteger } from './format.js';
import { createForecast, describeLabelChanges } from './labels.js';

/** With more nodes or blobs than this, the dialog's title counts them and its text lists them. */
const MAX_TITLE_NAMES = 3;

const ACTIONS = {
  add: {
    description: 'Admits the nodes, and moves their share of the data to them.',
    // An add also continues a cancelled one. But the selection of a whole rack means its new nodes.
    isApplicable: (node) => node.state === 'PENDING'
      || (node.state === 'ACTIVE' && node.health === 'UP' && node.partition_count < node.target_partition_count
        && selectedNodes.every(({ state }) => state !== 'PENDING')),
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
    // The selection of a whole rack means its nodes in maintenance, or else its drained nodes that are not retiring.
    isApplicable: (node) => node.state.endsWith('MAINTENANCE')
      || (node.state.startsWith('DRAIN') && selectedNodes.every(({ state }) => !state.endsWith('MAINTENANCE'))
        && (!node.retiring || selectedNodes.every(({ retiring }) => retiring))),
  },
  relabel: {
    description: 'Approves the rack and host with which the nodes have restarted, and moves data to suit them.',
    isApplicable: (node) => Boolean(node.unapproved_labels),
  },
  retire: {
    description: 'Drains live nodes or repairs dead ones, and then removes them for good.',
    isApplicable: (node) => node.state !== 'RETIRED',
    isIrreversible: true,
  },
  declare_loss: {
    description: 'Accepts that this data is gone. A blob with no other copy will read as not found.',
    // A node that is up may have lost its disk. But the selection of a whole rack means its silent nodes.
    isApplicable: (node) => node.state !== 'RETIRED' && node.state !== 'PENDING'
      && (node.health !== 'UP' || selectedNodes.every(({ health }) => health === 'UP')),
    isIrreversible: true,
  },
};

/** Each has `isHidden` if a filter hides it. */
let selectedNodes = [];

export function addActionListeners() {
  addDataListener('click', 'action', promptForSelection);
  addDataListener('click', 'request', (requestJson) => promptForOperation(JSON.parse(requestJson), []));
  addDataListener('click', 'cancel', (id, event) => promptForCancellation(id, event.target.dataset.title));
}

export function renderActionBar(nodes) {
  selectedNodes = nodes;
  const hiddenCount = nodes.filter((node) => node.isHidden).length;
  renderInto('action-bar', nodes.length > 0 && [
    createElement('p', {}, createElement('strong', {}, `${formatCount(nodes.length, 'node')} selected`),
      hiddenCount > 0 && createElement('strong', { class: 'warning' }, `, ${formatInteger(hiddenCount)} hidden by the filter`)),
    Object.entries(ACTIONS).map(([type, action]) => createChangeButton(
      { 'data-action': type, title: action.description, disabled: !nodes.some(action.isApplicable) }, formatConstant(type))),
    createElement('button', { 'data-select': '[]' }, 'Clear'),
  ]);
}

function promptForSelection(type) {
  const { true: nodes = [], false: skippedNodes = [] } = Object.groupBy(selectedNodes, ACTIONS[type].isApplicable);
  const listNames = (someNodes) => someNodes.map((node) => node.name);
  const createNote = (className, label, someNodes) => someNodes.length > 0
    && createElement('p', { class: className }, `${label}: ${listNames(someNodes).join(', ')}`);
  promptForOperation({ type, nodes: listNames(nodes), digests: [] }, [
    createNote('warning', 'Included, although the filter hides them', nodes.filter((node) => node.isHidden)),
    createNote('muted', 'Left out, since this does not apply to them', skippedNodes),
  ]);
}

async function promptForOperation(request, notes) {
  const { type } = request;
  const { description, isIrreversible = false } = ACTIONS[type];
  const names = [...request.nodes, ...request.digests];
  const countText = formatCount(names.length, request.nodes.length > 0 ? 'node' : 'blob');
  const hasNamesInTitle = request.digests.length === 0 && names.length <= MAX_TITLE_NAMES;
  const idempotencyKey = createIdempotencyKey();
  let shownPreview = null;
  let isSubmitted = false;
  const prompt = openPrompt({
    title: `${formatConstant(type)} ${hasNamesInTitle ? names.join(', ') : countText}`,
    paragraphs: [
      !hasNamesInTitle && createElement('p', {}, names.join(', ')),
      notes,
      createElement('p', { class: 'muted' }, description, isIrreversible && ' This cannot be undone.'),
    ],
    confirmLabel: `${formatConstant(type)}: ${countText}`,
    isIrreversible,
    hasReason: true,
    submit: async () => {
      // No safety check limits a declared loss, a resume or a relabel, so it must not exceed what the user has seen. An
      // `expected_epoch` would fail throughout a repair, which makes several epochs a second.
      if (['declare_loss', 'resume', 'relabel'].includes(type) && !isSubmitted) {
        const preview = await fetchPreview(request).catch((error) => showPreviewError(prompt, error, true));
        if (!preview) return false;
        if (type === 'declare_loss' ? preview.affected_partitions > shownPreview.affected_partitions : preview.warning !== shownPreview.warning) {
          showPreview(preview, 'The cluster has changed; confirm again. ');
          return false;
        }
      }
      isSubmitted = true;
      await submitOperation({ ...request, reason: takeReason() }, idempotencyKey);
      document.dispatchEvent(new Event('operation-accepted'));
      return true;
    },
  });
  const showPreview = (preview, prefix = '') => {
    shownPreview = preview;
    showResult(prompt, true, isIrreversible || preview.warning ? 'warning' : 'ok',
      prefix + describePreview(preview) + preview.warning, preview.blockers, preview.relabel?.forecast && createForecast(preview.relabel.forecast));
  };
  showResult(prompt, false, 'muted', 'Running the safety checks…');
  try {
    showPreview(await fetchPreview(request));
  } catch (error) {
    showPreviewError(prompt, error, false);
  }
}

/** Returns the dry run of `request`, with a `warning` that names the drains and retires which it would undo or the labels which it approves, and a maintenance's settings. */
async function fetchPreview(request) {
  const preview = await previewOperation(request);
  const { nodes } = request.type === 'resume' ? await getDocument('/v1/nodes') : { nodes: [] };
  const drainedNodes = nodes.filter(({ name, state }) => request.nodes.includes(name) && state.startsWith('DRAIN'));
  const nodesByEffect = Object.groupBy(drainedNodes, ({ retiring }) => (retiring ? 'cancels the retire' : 'ends the drain'));
  const sentences = Object.entries(nodesByEffect).map(([effect, group]) => ` It ${effect} of ${group.map(({ name }) => name).join(', ')}.`);
  if (preview.relabel) sentences.push(` It approves ${describeLabelChanges(preview.relabel.changes)}.`);
  const { settings } = request.type === 'maintenance' ? await getDocument('/v1/settings') : { settings: {} };
  return { ...preview, warning: sentences.join(''), timeLimit: settings.maintenance_timeout, verificationMaxAge: settings.verification_max_age };
}

function promptForCancellation(id, title) {
  const idempotencyKey = createIdempotencyKey();
  openPrompt({
    title: `Cancel operation #${id}`,
    paragraphs: createElement('p', { class: 'muted' }, title),
    confirmLabel: 'Cancel the operation',
    isIrreversible: false,
    hasReason: false,
    submit: () => cancelOperation(id, idempotencyKey).then(() => true),
  });
}

function describePreview(preview) {
  // `affected_partitions` omits the partitions that an add or a resume will move to its nodes.
  const movedCount = preview.type === 'declare_loss' ? 0 : preview.partitions_left;
  const partitions = formatCount(Math.max(preview.affected_partitions, movedCount), 'partition');
  if (preview.relabel) return `Dry run: accepted. It moves about ${formatCount(preview.partitions_left, 'partition')} and ${formatBytes(preview.bytes_left)}.`;
  if (preview.digests.length > 0) return 'Dry run: accepted. No node has an intact copy of these blobs.';
  return preview.type === 'declare_loss'
    ? `Dry run: accepted. ${partitions} may lose blobs.`
    : `Dry run: accepted. It affects ${partitions} and moves about ${formatBytes(preview.bytes_left)}.`
      + (preview.timeLimit ? ` The time limit is ${preview.timeLimit}; after it, the nodes' data is copied again.` : '')
      + describeVerification(preview.verificationMaxAge);
}

function describeVerification(maxAge = '0s') {
  if (maxAge === 'unlimited') return ' The peers verify no copies, so unknown damage counts as a copy.';
  return maxAge === '0s' ? '' : ` The peers read only the copies that they have not verified within ${maxAge}.`;
}
