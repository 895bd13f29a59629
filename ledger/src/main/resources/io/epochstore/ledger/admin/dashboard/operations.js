// The active and the recent operations.

import { createBar, createElement, renderInto } from './dom.js';
import {
  formatByteRate, formatBytes, formatConstant, formatCount, formatNames, formatSeconds, formatTime, UNKNOWN,
} from './format.js';

const MAX_FINISHED_OPERATIONS = 20;
const STATE_CLASSES = { running: 'accent', blocked: 'warning', done: 'ok', refused: 'critical', cancelled: 'muted' };

export function renderOperations({ operations }, isCurrent) {
  const finishedOperations = operations.filter((operation) => !isActive(operation));
  renderInto('operations',
    [...operations.filter(isActive), ...finishedOperations.slice(0, MAX_FINISHED_OPERATIONS)]
      .map((operation) => createOperation(operation, isCurrent)),
    operations.length === 0 && createElement('p', { class: 'muted' },
      isCurrent ? 'None yet. Select nodes to start one.' : UNKNOWN));
}

export function createBlockers(blockers) {
  return blockers.map((blocker) => createElement('p', { class: 'blocker' },
    createElement('code', {}, blocker.code), ` ${blocker.message}`,
    [blocker.nodes, blocker.digests].filter((names) => names.length > 0)
      .map((names) => createElement('span', { class: 'muted' }, formatNames(names, 32)))));
}

function isActive(operation) {
  return operation.state === 'running' || operation.state === 'blocked';
}

/** Only an active operation can have changed since an answer that is not current. */
function createOperation(operation, isCurrent) {
  const state = isCurrent || !isActive(operation) ? operation.state : UNKNOWN;
  const isCancellable = isActive(operation) && operation.type !== 'declare_loss';
  const title = `${formatConstant(operation.type)} ${formatNames([...operation.nodes, ...operation.digests], 3)}`;
  const duration = !isActive(operation) && operation.end_time_millis !== null
    && `took ${formatSeconds((operation.end_time_millis - operation.start_time_millis) / 1000)}`;
  const facts = [`#${operation.id}`, formatTime(operation.start_time_millis), duration, operation.operator, operation.reason];
  return createElement('article', { class: 'operation' },
    createElement('div', { class: 'operation-heading' },
      createElement('span', { class: `badge ${STATE_CLASSES[state] ?? 'muted'}` }, state),
      createElement('strong', {}, title),
      isCancellable && createElement('button', { 'data-cancel': operation.id, 'data-title': title }, 'Cancel…')),
    createElement('p', { class: 'muted' }, facts.filter(Boolean).join(' · ')),
    isCurrent && isActive(operation) && createProgress(operation),
    createBlockers(operation.blockers));
}

function createProgress(operation) {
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
