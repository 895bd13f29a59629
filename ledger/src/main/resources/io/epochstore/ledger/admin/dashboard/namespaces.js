// The page of the namespaces: their usage, limits and pending deletions.

import { createChangeButton } from './controls.js';
import { createBar, createElement, renderInto } from './dom.js';
import { compareNames, formatBytes, formatCount, formatInteger, formatSeconds, UNKNOWN } from './format.js';

const HEADINGS = ['Name', 'Blobs', 'Size', 'Quota', 'Retention', 'Pending', ''];

/** A quota's bar turns to the warning color from this fraction on, as the alert does. */
const NEARLY_FULL_FRACTION = 0.9;

const USAGE_NOTES = {
  estimated: 'The usage is an estimate, since some partitions have more or fewer than 3 reported copies.',
  unknown: 'The usage is unknown, since no holder of some partitions has reported.',
};

export function renderNamespaces(list, isCurrent) {
  const namespaces = list.namespaces.toSorted((left, right) =>
    (right.id === 0) - (left.id === 0) || compareNames(left.name, right.name));
  renderInto('namespace-actions', createChangeButton({ 'data-create-namespace': '' }, 'Create'));
  renderInto('namespace-notes', isCurrent && listNotes(list).map((note) => createElement('p', { class: 'result warning' }, note)));
  renderInto('namespaces', createElement('table', {},
    createElement('thead', {}, createElement('tr', {}, HEADINGS.map((heading) => createElement('th', {}, heading)))),
    createElement('tbody', {}, namespaces.map((namespace) => createRow(namespace, isCurrent)))));
}

/** Returns the blobs that an operation will end, or subject to a shorter retention. */
export function describeBlobs({ blob_count: blobCount, byte_count: byteCount, estimated }) {
  if (blobCount === null) return 'an unknown number of blobs';
  return `${estimated ? 'about ' : ''}${formatCount(blobCount, 'blob')} (${formatBytes(byteCount)})`;
}

export function describeDelay({ estimated_seconds_left: seconds }) {
  return seconds === null ? 'once deletion_paused is 0' : `in about ${formatSeconds(seconds)}`;
}

export function findPendingRetention({ operations }) {
  return operations.find(({ type }) => type === 'update_namespace');
}

function listNotes({ usage, deletion_paused: isPaused, unknown_namespaces: unknownNamespaces }) {
  return [
    USAGE_NOTES[usage],
    isPaused && 'Nothing expires or is deleted while deletion_paused=1.',
    ...unknownNamespaces.map((lost) => `A recovery has lost the namespace with the ID ${lost.id}, which has ${describeBlobs(lost)}. `
      + `Reopen it with: epochstore namespace create NAME --id ${lost.id}`),
  ].filter(Boolean);
}

function createRow(namespace, isCurrent) {
  const { id, name, closed, retention, quota_bytes: quotaBytes, operations } = namespace;
  const hasUsage = isCurrent && namespace.byte_count !== null;
  const pendingRetention = findPendingRetention(namespace)?.effect.retention;
  const quotaCell = quotaBytes === null ? createElement('span', { class: 'muted' }, 'None') : createQuota(namespace, hasUsage);
  const retentionCell = closed
    ? createElement('span', { class: 'muted' }, 'Until its deletion')
    : retention ?? createElement('span', { class: 'muted' }, 'Permanent');
  const cells = [
    [createElement('strong', {}, name), ' ', isCurrent && createBadge(namespace)],
    hasUsage ? formatInteger(namespace.blob_count) : UNKNOWN,
    hasUsage ? formatBytes(namespace.byte_count) : UNKNOWN,
    isCurrent ? quotaCell : UNKNOWN,
    isCurrent ? retentionCell : UNKNOWN,
    isCurrent ? operations.map((operation) => createPendingOperation(name, operation)) : UNKNOWN,
    isCurrent && createElement('div', { class: 'buttons' },
      !closed && createChangeButton({ 'data-edit-namespace': JSON.stringify({ id, name, retention, quotaBytes, pendingRetention }) }, 'Edit'),
      id !== 0 && !operations.some(({ type }) => type === 'delete_namespace')
        && createChangeButton({ 'data-delete-namespace': JSON.stringify({ id, name }) }, 'Delete')),
  ];
  return createElement('tr', { 'data-namespace': name },
    cells.map((content, index) => createElement('td', { 'data-label': HEADINGS[index] }, content)));
}

function createBadge({ closed, over_quota: isOverQuota }) {
  if (closed) return createElement('span', { class: 'badge muted' }, 'Closed');
  return isOverQuota && createElement('span', { class: 'badge critical' }, 'Over quota');
}

function createQuota({ byte_count: byteCount, quota_bytes: quotaBytes, over_quota: isOverQuota }, hasUsage) {
  if (!hasUsage) return formatBytes(quotaBytes);
  const fraction = byteCount / quotaBytes;
  const className = isOverQuota ? 'critical' : fraction >= NEARLY_FULL_FRACTION ? 'warning' : 'accent';
  return [`${Math.floor(100 * fraction)}% of ${formatBytes(quotaBytes)}`, createBar([{ fraction: Math.min(1, fraction), className }])];
}

function createPendingOperation(name, operation) {
  const { id, type, effect } = operation;
  if (type === 'open_generation') return createElement('p', {}, `Generation ${effect.generation} is being opened`);
  const change = {
    delete_namespace: `Deletion of ${describeBlobs(effect)}`,
    sweep: `Sweep of ${describeBlobs(effect)} before generation ${effect.generation}, including Git LFS objects,`,
    update_namespace: `Retention of ${effect.retention}`,
  }[type];
  return createElement('p', { class: 'pending-change' },
    createElement('span', { class: 'warning' }, `${change} ${describeDelay(operation)}`),
    createChangeButton({ 'data-cancel': id, 'data-title': `${name}: ${change}` }, 'Cancel'));
}
