// The one status that a node's tile shows.

/** The ledger calls a node silent after this long without a heartbeat. */
const SILENCE_MILLIS = 2000;

/** A node has the first status that matches. The symbols make the statuses distinct without color. */
export const STATUSES = [
  { key: 'retired', symbol: '–', isMatch: (node) => node.state === 'RETIRED' },
  { key: 'unknown', symbol: '·', isMatch: (node) => !node.isCurrent },
  { key: 'stopped', symbol: '■', isMatch: (node) => isStopExpected(node) && isSilent(node) },
  { key: 'failed', symbol: '×', isMatch: (node) => node.health === 'FAILED' },
  { key: 'down', symbol: '!', isMatch: (node) => node.health === 'DOWN' || (isOutOfService(node) && isSilent(node)) },
  { key: 'not_safe_to_stop', symbol: 'N', isMatch: (node) => isOutOfService(node) && !node.safe_to_stop },
  { key: 'entering_maintenance', symbol: '…', isMatch: (node) => node.state === 'ENTERING_MAINTENANCE' },
  { key: 'safe_to_stop', symbol: 'M', isMatch: (node) => node.state === 'MAINTENANCE' },
  { key: 'unreachable', symbol: 'U', isMatch: (node) => !node.reachable },
  { key: 'suspected', symbol: '?', isMatch: (node) => node.suspected },
  { key: 'disk_fault', symbol: 'D', isMatch: (node) => !node.disk_healthy && node.heartbeat_age_millis !== null },
  { key: 'slow', symbol: 'S', isMatch: (node) => node.isSlow },
  { key: 'draining', symbol: '↓', isMatch: (node) => node.state === 'DRAINING' },
  { key: 'drained', symbol: '○', isMatch: (node) => node.state === 'DRAINED' },
  { key: 'pending', symbol: '+', isMatch: (node) => node.state === 'PENDING' },
  { key: 'full', symbol: 'F', isMatch: (node) => node.full },
  { key: 'active', symbol: '', isMatch: () => true },
];

function isOutOfService(node) {
  return node.state === 'MAINTENANCE' || node.state === 'DRAINED';
}

/** A node that has failed in maintenance is being repaired, which its operator did not intend. */
function isStopExpected(node) {
  return isOutOfService(node) && node.safe_to_stop && (node.state === 'DRAINED' || node.health !== 'FAILED');
}

function isSilent(node) {
  return node.health !== 'UP' || node.heartbeat_age_millis > SILENCE_MILLIS;
}
