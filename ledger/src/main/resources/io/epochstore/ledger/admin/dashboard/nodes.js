// The nodes by rack, their details, and the selection that the actions apply to.

import { renderActionBar } from './actions.js';
import { createNameList } from './controls.js';
import { addDataListener, createBar, createElement, getElement, renderInto } from './dom.js';
import {
  compareNames, formatBytes, formatConstant, formatCount, formatInteger, formatNames, formatPercentile, formatSeconds,
  formatShortNumber, UNKNOWN,
} from './format.js';
import { describeLabelChange } from './labels.js';
import { STATUSES } from './statuses.js';

/** Above this many visible nodes, each is a small square without its name. */
const MAX_LABELED_NODES = 48;

const selectedNames = new Set();
let nodes = [];
let knownNames = new Set();
let slowNames = new Set();
let statusFilter = null;
let inspectedName = null;

export function addNodeListeners() {
  addDataListener('click', 'node', (name) => toggleSelection([name]));
  addDataListener('click', 'rack', (rack) =>
    toggleSelection(listVisibleNodes().filter((node) => node.rack === rack).map((node) => node.name)));
  addDataListener('click', 'select', (namesJson) => {
    const names = JSON.parse(namesJson);
    if (names.length > 0) clearFilters();
    selectedNames.clear();
    toggleSelection(names);
  });
  addDataListener('click', 'status', (key) => {
    statusFilter = statusFilter === key ? null : key;
    renderPanel();
  });
  addDataListener('pointermove', 'node', inspectNode); // `pointerover` also fires when the page moves.
  addDataListener('focusin', 'node', inspectNode);
  getElement('search').addEventListener('input', renderPanel);
  document.addEventListener('operation-accepted', () => {
    selectedNames.clear();
    renderPanel();
  });
}

export function renderNodes(body, isCurrent) {
  nodes = body.nodes
    .map((node) => addStatus({ ...node, isCurrent }))
    .sort((left, right) => compareNames(left.rack, right.rack) || compareNames(left.name, right.name));
  knownNames = new Set(nodes.map((node) => node.name));
  renderPanel();
}

/** The next node list shows these nodes as slow. */
export function markSlowNodes(names) {
  slowNames = new Set(names);
}

/** Returns a button that selects the storage nodes among `names`, which may also name ledger members and machines. */
export function createSelectButton(names) {
  const nodeNames = names.filter((name) => knownNames.has(name));
  return nodeNames.length > 0 && createElement('button',
    { 'data-select': JSON.stringify(nodeNames), title: formatNames(nodeNames, 30) },
    `Select ${formatCount(nodeNames.length, 'node')}`);
}

function addStatus(node) {
  const markedNode = { ...node, isSlow: slowNames.has(node.name) };
  return { ...node, status: STATUSES.find((status) => status.isMatch(markedNode)) };
}

function clearFilters() {
  statusFilter = null;
  getElement('search').value = '';
}

function toggleSelection(names) {
  const isSelected = names.every((name) => selectedNames.has(name));
  names.forEach((name) => (isSelected ? selectedNames.delete(name) : selectedNames.add(name)));
  inspectedName = names[0] ?? inspectedName;
  renderPanel();
}

function inspectNode(name) {
  inspectedName = name;
  renderDetails();
}

/** Retired nodes accumulate, so they are visible only under their own filter. */
function listVisibleNodes() {
  const searchText = getElement('search').value.trim().toLowerCase();
  return nodes.filter((node) => (statusFilter === null ? node.state !== 'RETIRED' : node.status.key === statusFilter)
    && [node.name, node.host, node.rack].some((text) => text.toLowerCase().includes(searchText)));
}

function renderPanel() {
  const visibleNodes = listVisibleNodes();
  const isLabeled = visibleNodes.length <= MAX_LABELED_NODES;
  const racks = [...Map.groupBy(visibleNodes, (node) => node.rack)];
  getElement('racks').className = isLabeled ? 'labeled' : 'compact';
  renderInto('racks', racks.map(([rack, rackNodes]) => createRack(rack, rackNodes, isLabeled)),
    racks.length === 0 && createElement('p', { class: 'muted' },
      nodes.length === 0 ? 'No node has registered. Start one with `epochstore server`.' : 'No node matches.'));
  renderInto('legend', STATUSES.toReversed().map(createLegendEntry));
  renderDetails();
  const visibleSet = new Set(visibleNodes);
  renderActionBar(nodes.filter((node) => selectedNames.has(node.name))
    .map((node) => ({ ...node, isHidden: !visibleSet.has(node) })));
}

function createLegendEntry(status) {
  const count = nodes.filter((node) => node.status === status).length;
  const isPressed = statusFilter === status.key;
  return (count > 0 || isPressed) && createElement('button',
    { 'data-status': status.key, 'aria-pressed': String(isPressed), title: 'Show only these nodes' },
    createSymbol(status), `${formatConstant(status.key)} ${formatInteger(count)}`);
}

function createSymbol(status) {
  return createElement('i', { class: `symbol ${status.key}` }, status.symbol);
}

function createRack(rack, rackNodes, isLabeled) {
  return createElement('div', { class: 'rack' },
    createElement('button', { class: 'rack-name', 'data-rack': rack, title: `Select ${rack}` }, rack),
    createElement('div', { class: 'rack-nodes' }, rackNodes.map((node) => createNode(node, isLabeled))));
}

function createNode(node, isLabeled) {
  const attributes = {
    class: 'node',
    'data-node': node.name,
    title: node.name,
    'aria-pressed': String(selectedNames.has(node.name)),
    'aria-label': `${node.name}, ${formatConstant(node.status.key)}`,
  };
  return createElement('button', attributes, createSymbol(node.status), isLabeled && [
    createElement('span', { class: 'node-name' }, node.name),
    createElement('small', { class: 'muted' },
      node.status.key === 'active' ? formatBytes(node.used_bytes) : formatConstant(node.status.key)),
    createBar(node.isCurrent ? [{ fraction: node.used_bytes / (node.used_bytes + node.free_bytes), className: 'accent' }] : []),
  ]);
}

function renderDetails() {
  const node = nodes.find(({ name }) => name === inspectedName);
  if (!node) {
    renderInto('node-details', createElement('p', { class: 'muted' },
      'Point at a node for its details. Click nodes or rack names to select them for an action.'));
    return;
  }
  renderInto('node-details',
    createElement('h3', {}, createSymbol(node.status), node.name),
    createElement('dl', {}, Object.entries(describeNode(node)).filter(([, value]) => value)
      .map(([term, value]) => [createElement('dt', {}, term), createElement('dd', {}, value)])));
}

function describeNode(node) {
  if (!node.isCurrent) return { State: UNKNOWN, 'Safe to stop': UNKNOWN, Host: node.host, Address: node.address };
  const { traffic } = node;
  return {
    State: `${formatConstant(node.state)}, ${node.health.toLowerCase()}`,
    'Safe to stop': node.safe_to_stop ? 'Yes' : 'No',
    'Time limit': node.maintenance_limit_seconds && formatSeconds(node.maintenance_limit_seconds),
    'Verification age': node.verification_max_age && node.verification_max_age !== '0s' && node.verification_max_age,
    'Suspected by': createNameList(`accusers ${node.name}`, node.suspected_by, 3),
    Host: node.host,
    Unapproved: node.unapproved_labels && describeLabelChange(node, node.unapproved_labels),
    Address: node.address,
    Version: node.version,
    Heartbeat: node.heartbeat_age_millis === null ? 'None'
      : `${formatSeconds(node.heartbeat_age_millis / 1000)} ago, epoch ${formatInteger(node.last_heartbeat_epoch)}`,
    Partitions: `${formatInteger(node.partition_count)}; target ${formatInteger(node.target_partition_count)}`,
    Backfill: node.backfill_partition_count > 0 && formatCount(node.backfill_partition_count, 'partition'),
    Lagging: node.lagging_partition_count > 0 && formatCount(node.lagging_partition_count, 'partition'),
    Blobs: `${formatInteger(node.blob_count)}; ${formatInteger(node.damaged_blob_count)} damaged`,
    Space: `${formatBytes(node.used_bytes)} used, ${formatBytes(node.free_bytes)} free`,
    Reads: `${formatShortNumber(traffic.reads_per_second)}/s, p99 ${formatPercentile(traffic.read_p99_micros)}`,
    Writes: `${formatShortNumber(traffic.writes_per_second)}/s, p99 ${formatPercentile(traffic.write_p99_micros)}`,
  };
}
