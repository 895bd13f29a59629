// The epoch history, newest first, one page at a time.

import { getDocument } from './api.js';
import { createNameList } from './controls.js';
import { addDataListener, createElement, getElement, renderInto } from './dom.js';
import { formatConstant, formatInteger, formatTime, UNKNOWN } from './format.js';

const PAGE_SIZE = 500;

/** An operation causes hundreds of these, which would hide the decisions of operators and of the failure detector. */
const MOVEMENT_TYPES = new Set(['move', 'sync']);

/** The last epoch of the page that the user has chosen, or Infinity to follow the newest. */
let chosenEpoch = Infinity;
let isChoiceNewer = false;
let newestEpoch = 0;
let renderedEpoch = null;
let pageEntries = [];
let isFetching = false;

export function addHistoryListeners() {
  getElement('show-movement').addEventListener('change', renderEntries);
  addDataListener('click', 'history-epoch', (epoch) => {
    isChoiceNewer = Number(epoch) > chosenEpoch;
    chooseEpoch(Number(epoch));
    refreshHistory(newestEpoch);
  });
}

function chooseEpoch(epoch) {
  chosenEpoch = epoch >= newestEpoch ? Infinity : epoch;
}

async function fetchEntries(afterEpoch, limit) {
  return (await getDocument(`/v1/history?after_epoch=${afterEpoch}&limit=${limit}`)).entries;
}

/** Returns the highest epoch up to `maxEpoch` that has an entry, or 0. */
async function findPreviousEpoch(maxEpoch) {
  let low = 0;
  let high = maxEpoch;
  while (low < high) {
    const middle = Math.floor((low + high) / 2);
    const [entry] = await fetchEntries(middle, 1);
    if (entry?.epoch <= maxEpoch) low = entry.epoch;
    else high = middle;
  }
  return low;
}

/** Entries never change, so a page is fetched only once. The next call repeats a failed request. */
export async function refreshHistory(clusterEpoch) {
  newestEpoch = clusterEpoch ?? newestEpoch;
  const lastEpoch = Math.min(chosenEpoch, newestEpoch);
  if (isFetching || lastEpoch === renderedEpoch) return;
  const afterEpoch = Math.max(0, lastEpoch - PAGE_SIZE);
  const requestedEpoch = chosenEpoch;
  isFetching = true;
  try {
    const entries = await fetchEntries(afterEpoch, PAGE_SIZE);
    // A recovery leaves a gap in the epochs, so an empty page is replaced by the nearest one with entries.
    if (requestedEpoch !== Infinity && lastEpoch > 0 && entries[0]?.epoch > lastEpoch) {
      const epoch = isChoiceNewer ? entries[0].epoch - 1 + PAGE_SIZE : await findPreviousEpoch(afterEpoch);
      if (requestedEpoch === chosenEpoch) chooseEpoch(epoch);
    }
    if (requestedEpoch === chosenEpoch) renderPage(entries, afterEpoch, lastEpoch);
  } catch (error) {
    renderedEpoch = null;
    renderInto('history-pages', createElement('span', { class: 'critical', title: error.message }, 'Not up to date'));
  } finally {
    isFetching = false;
  }
  if (requestedEpoch !== chosenEpoch) await refreshHistory(newestEpoch);
}

function renderPage(entries, afterEpoch, lastEpoch) {
  renderedEpoch = lastEpoch;
  renderInto('history-pages',
    createElement('button', { 'data-history-epoch': lastEpoch + PAGE_SIZE, disabled: chosenEpoch === Infinity }, 'Newer'),
    createElement('button', { 'data-history-epoch': afterEpoch, disabled: afterEpoch === 0 }, 'Older'));
  pageEntries = entries.filter((entry) => entry.epoch <= lastEpoch).reverse();
  renderEntries();
}

function renderEntries() {
  const entries = pageEntries.filter((entry) => getElement('show-movement').checked || !MOVEMENT_TYPES.has(entry.type));
  renderInto('history', createElement('table', {},
    createElement('thead', {}, createRow('th', ['Epoch', 'Time', 'Change', 'Nodes', 'By', 'Reason'])),
    createElement('tbody', {}, entries.map(createEntryRow))),
  entries.length === 0 && createElement('p', { class: 'muted' }, pageEntries.length > 0 ? 'This page has only data movement.' : UNKNOWN));
}

function createEntryRow({ epoch, time, type, nodes, operator, reason }) {
  const nodeList = createNameList(`epoch ${epoch}`, nodes, 2);
  return createRow('td', [formatInteger(epoch), formatTime(time), formatConstant(type), nodeList, operator, reason]);
}

function createRow(cellTag, contents) {
  return createElement('tr', {}, contents.map((content) => createElement(cellTag, {}, content)));
}
