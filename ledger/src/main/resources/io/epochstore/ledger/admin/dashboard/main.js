// Signs in, polls the admin API and passes each snapshot to the panels.

import { addActionListeners } from './actions.js';
import { ApiError, endSession, getDocument, hasSession, startSession } from './api.js';
import { getElement } from './dom.js';
import { formatTime } from './format.js';
import { addHistoryListeners, refreshHistory } from './history.js';
import { addNodeListeners, renderNodes } from './nodes.js';
import { renderOperations } from './operations.js';
import { renderMembers, renderOverview } from './overview.js';
import { addPlotListeners, addTrafficSample } from './plots.js';

const POLL_INTERVAL_MILLIS = 1000;

/** Each request commits a ledger entry, and asking for the members also waits for the unreachable ones. */
const MEMBER_POLL_INTERVAL_MILLIS = 5000;

/** Limits the node list, which has about 700 bytes for each node, to this many nodes a second. */
const POLLED_NODES_PER_SECOND = 300;

let lastSnapshotTime = null;

/** Runs `refresh` until the session ends. It resolves to the delay before its next run, in milliseconds. */
async function pollRepeatedly(refresh) {
  while (hasSession()) {
    let delayMillis = POLL_INTERVAL_MILLIS;
    try {
      delayMillis = await refresh();
    } catch (error) {
      if (!(error instanceof ApiError)) reportError(error);
      if (error.status === 401) signOut();
      showBanner(`${error.message}. Retrying; any other ledger member serves this page too.`);
    }
    await new Promise((resolve) => setTimeout(resolve, delayMillis));
  }
}

async function refreshCluster() {
  const [cluster, { operations }] = await Promise.all([getDocument('/v1/cluster'), getDocument('/v1/operations')]);
  if (!cluster.stale) lastSnapshotTime = Date.now();
  renderOverview(cluster);
  renderOperations(operations);
  addTrafficSample(cluster.traffic);
  showBanner(describeStaleness(cluster));
  await refreshHistory(cluster.epoch);
  return POLL_INTERVAL_MILLIS;
}

async function refreshNodes() {
  const { nodes } = await getDocument('/v1/nodes');
  renderNodes(nodes);
  return Math.max(POLL_INTERVAL_MILLIS, (1000 * nodes.length) / POLLED_NODES_PER_SECOND);
}

async function refreshMembers() {
  renderMembers((await getDocument('/v1/ledger/members')).members);
  return MEMBER_POLL_INTERVAL_MILLIS;
}

function describeStaleness(cluster) {
  if (cluster.epoch === null) return `${cluster.ledger.member} has not caught up with the ledger since it started.`;
  return cluster.stale ? `${cluster.ledger.member} cannot reach the ledger's majority, so this may be out of date.` : '';
}

function showBanner(text) {
  const suffix = lastSnapshotTime === null ? '' : ` Last confirmed at ${formatTime(lastSnapshotTime)}.`;
  getElement('banner').textContent = text + suffix;
  getElement('banner').hidden = text === '';
  document.body.classList.toggle('stale', text !== '');
}

/** Checks the token first, so that a wrong one is reported in the form. */
async function signIn(event) {
  event.preventDefault();
  startSession(getElement('token').value.trim(), getElement('operator').value.trim() || 'dashboard');
  try {
    await getDocument('/v1/cluster');
    getElement('token').value = '';
  } catch (error) {
    endSession();
    getElement('sign-in-error').textContent = error.message;
  }
  showPage();
}

/** Reloading discards everything that the page has shown. */
function signOut() {
  endSession();
  location.reload();
}

function showPage() {
  getElement('sign-in').hidden = hasSession();
  getElement('sign-out').hidden = !hasSession();
  document.querySelector('main').hidden = !hasSession();
  if (!hasSession()) getElement('token').focus();
  [refreshCluster, refreshNodes, refreshMembers].forEach(pollRepeatedly);
}

getElement('sign-in').addEventListener('submit', signIn);
getElement('sign-out').addEventListener('click', signOut);
addActionListeners();
addHistoryListeners();
addNodeListeners();
addPlotListeners();
showPage();
