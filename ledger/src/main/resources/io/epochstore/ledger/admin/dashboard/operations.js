// The active and the recent operations.

import { createChangeButton, createNameList } from './controls.js';
import { createBar, createElement, renderInto } from './dom.js';
import { formatByteRate, formatBytes, formatConstant, formatCount, formatSeconds, formatTime, UNKNOWN } from './format.js';
import { describeLabelChanges } from './labels.js';

const MAX_FINISHED_OPERATIONS = 20;
const IRREVERSIBLE_TYPES = ['declare_loss', 'open_generation', 'purge'];
const STATE_CLASSES = { running: 'accent', blocked: 'warning', done: 'ok', refused: 'critical', cancelled: 'muted' };

export function renderOperations({ operations }, isCurrent) {
  const finishedOperations = operations.filter((operation) => !isActive(operation));
  renderInto('operations',
    [...operations.filter(isActive), ...finishedOperations.slice(0, MAX_FINISHED_OPERATIONS)]
      .map((operation) => createOperation(operation, isCurrent, canContinue(operation, operations))),
    operations.length === 0 && createElement('p', { class: 'muted' },
      isCurrent ? 'None yet. Select nodes to start one.' : UNKNOWN));
}

export function createBlockers(key, blockers) {
  return blockers.map((blocker) => createElement('div', { class: 'blocker' },
    createElement('code', {}, blocker.code), ` ${blocker.message}`,
    createElement('div', { class: 'muted' }, createNameList(`${key} ${blocker.code}`, listNames(blocker), 8))));
}

function listNames({ nodes, digests }) {
  return [...nodes, ...digests];
}

/** Repeating a cancelled add or resume continues it, unless a later operation has changed one of its nodes. */
function canContinue({ id, type, state, nodes }, operations) {
  return state === 'cancelled' && (type === 'add' || type === 'resume') && !operations.some((other) =>
    other.id > id && other.state !== 'refused' && other.nodes.some((name) => nodes.includes(name)));
}

function isActive(operation) {
  return operation.state === 'running' || operation.state === 'blocked';
}

/** Only an active operation can have changed since an answer that is not current. */
function createOperation(operation, isCurrent, isContinuable) {
  const { id, type, nodes, digests } = operation;
  const state = isCurrent || !isActive(operation) ? operation.state : UNKNOWN;
  const isCancellable = isActive(operation) && !IRREVERSIBLE_TYPES.includes(type);
  const names = operation.effect?.namespace ? [operation.effect.namespace] : listNames(operation);
  const title = `${formatConstant(type)} ${names.join(', ')}`;
  const duration = !isActive(operation) && operation.end_time_millis !== null
    && `took ${formatSeconds((operation.end_time_millis - operation.start_time_millis) / 1000)}`;
  const facts = [`#${id}`, formatTime(operation.start_time_millis), duration, operation.operator, operation.reason];
  return createElement('article', { class: 'operation' },
    createElement('div', { class: 'operation-heading' },
      createElement('span', { class: `badge ${STATE_CLASSES[state] ?? 'muted'}` }, state),
      createElement('strong', {}, `${formatConstant(type)} `, createNameList(`operation ${id}`, names, 3)),
      isCancellable && createChangeButton({ 'data-cancel': id, 'data-title': title }, 'Cancel'),
      isContinuable && createChangeButton({ 'data-request': JSON.stringify({ type, nodes, digests }) }, 'Continue')),
    createElement('p', { class: 'muted' }, facts.filter(Boolean).join(' · ')),
    operation.relabel && createElement('p', {}, describeLabelChanges(operation.relabel.changes)),
    isCurrent && isActive(operation) && createProgress(operation),
    createBlockers(`operation ${id}`, operation.blockers));
}

function createProgress(operation) {
  // An operation on a namespace moves no data.
  if (operation.effect) {
    return operation.estimated_seconds_left !== null && createElement('p', {}, `about ${formatSeconds(operation.estimated_seconds_left)} left`);
  }
  const fraction = Math.max(0, operation.bytes_total > 0
    ? 1 - operation.bytes_left / operation.bytes_total
    : 1 - operation.partitions_left / Math.max(1, operation.affected_partitions));
  const facts = [
    `${Math.floor(100 * fraction)}%`,
    `${formatBytes(operation.bytes_left)} in ${formatCount(operation.partitions_left, 'partition')} left`,
    formatByteRate(operation.bytes_per_second),
    operation.estimated_seconds_left !== null && `about ${formatSeconds(operation.estimated_seconds_left)}`,
  ];
  return [
    createBar([{ fraction, className: STATE_CLASSES[operation.state] }]),
    createElement('p', {}, facts.filter(Boolean).join(' · ')),
  ];
}
