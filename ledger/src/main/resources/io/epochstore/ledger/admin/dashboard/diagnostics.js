// What slows or loads the cluster, and how the scrub and the free space develop.

import { createNameList } from './controls.js';
import { createBar, createElement, renderInto } from './dom.js';
import {
  formatByteRate, formatBytes, formatCount, formatInteger, formatMicros, formatSeconds, formatShortNumber, UNKNOWN,
} from './format.js';
import { markSlowNodes } from './nodes.js';

/** For each cause of a slow node, its label and its field of a latency. */
const CAUSES = {
  probes: { label: 'probes p75', field: 'peer_p75_micros' },
  reads: { label: 'median read', field: 'read_median_micros' },
  writes: { label: 'median write', field: 'write_median_micros' },
};

const CARDS = [
  { id: 'slow-nodes', title: 'Slow nodes', createContent: createSlowNodes },
  { id: 'hot-blobs', title: 'Hot blobs, estimated', createContent: createHotBlobs },
  { id: 'heavy-clients', title: 'Heavy clients, estimated', createContent: createHeavyClients },
  { id: 'scrub', title: 'Scrub', createContent: createScrub },
  { id: 'capacity', title: 'Time until full', createContent: createCapacity },
];

export function renderDiagnostics(diagnostics, isCurrent) {
  const isKnown = isCurrent && diagnostics.reporting_node_count > 0;
  renderInto('diagnostics', CARDS.map(({ id, title, createContent }) => createElement('div', { id, class: 'panel total' },
    createElement('h2', {}, title),
    isKnown ? createContent(diagnostics) : createElement('strong', {}, UNKNOWN))));
  markSlowNodes(isKnown ? diagnostics.slow_nodes.map(({ node }) => node) : []);
}

function createSlowNodes({ slow_nodes: slowNodes, typical_latency: typicalLatency, ...counts }) {
  const describeCause = (cause, latency) => {
    const { label, field } = CAUSES[cause];
    return `${label} ${formatLatency(latency[field])}, typically ${formatLatency(typicalLatency[field])}`;
  };
  return [
    createEntries(slowNodes.map(({ node, host, causes, latency }) =>
      [node, host !== node && host, causes.map((cause) => describeCause(cause, latency)).join('; ')])),
    counts.reporting_node_count < counts.node_count
      && createNote(`${formatInteger(counts.reporting_node_count)} of ${formatCount(counts.node_count, 'node')} report`),
  ];
}

function createHotBlobs({ hot_blobs: blobs }) {
  return createEntries(blobs.map(({ digest, load, nodes, node_count: nodeCount }) => [
    createElement('code', { class: 'digest', title: digest }, digest),
    formatRequestRate(load),
    `${formatByteRate(load.estimated_bytes_per_second)} on ${nodeCount === 1 ? nodes[0] : formatCount(nodeCount, 'node')}`,
  ]));
}

function createHeavyClients({ heavy_clients: clients }) {
  return createEntries(clients.map(({ address, name, protocol, load }) => [
    address,
    formatRequestRate(load),
    [formatByteRate(load.estimated_bytes_per_second), protocol, name].filter(Boolean).join(' · '),
  ]));
}

function createScrub({ scrub }) {
  const fraction = Math.min(1, scrub.scrubbed_bytes / scrub.total_bytes);
  return [
    createElement('strong', {}, scrub.total_bytes === 0 ? 'No data' : `${Math.floor(100 * fraction)}% of this pass`),
    createBar([{ fraction, className: 'accent' }]),
    createNote(`${formatBytes(scrub.total_bytes)} at ${formatByteRate(scrub.bytes_per_second)}`),
    scrub.estimated_pass_seconds !== null
      && createNote(`A pass takes about ${formatSeconds(scrub.estimated_pass_seconds)} on ${scrub.slowest_node}`),
    scrub.stalled_nodes.length > 0
      && createElement('div', { class: 'warning' }, 'Stalled: ', createNameList('stalled scrubs', scrub.stalled_nodes, 3)),
  ];
}

function createCapacity({ capacity }) {
  const { estimated_seconds_until_full: seconds, estimated_seconds_until_first_full: firstSeconds } = capacity;
  return [
    createElement('strong', {}, seconds === null ? 'No growth' : `About ${formatSeconds(seconds)}`),
    createNote(`${formatBytes(capacity.free_bytes)} free`),
    seconds !== null && createNote(`Growing by ${formatByteRate(capacity.growth_bytes_per_second)}`),
    firstSeconds !== null && createNote(`${capacity.first_full_node} fills first, in about ${formatSeconds(firstSeconds)}`),
  ];
}

/** Each entry is `[name, value, detail]`. */
function createEntries(entries) {
  if (entries.length === 0) return createElement('strong', {}, 'None');
  return createElement('ul', { class: 'entries' }, entries.map(([name, value, detail]) => createElement('li', {},
    createElement('strong', {}, name), createElement('span', {}, value), createElement('small', { class: 'muted' }, detail))));
}

function createNote(text) {
  return createElement('p', { class: 'muted' }, text);
}

function formatLatency(micros) {
  return micros === null ? UNKNOWN.toLowerCase() : formatMicros(micros);
}

function formatRequestRate({ estimated_requests_per_second: rate, relative_error: relativeError }) {
  return `${formatShortNumber(rate)}/s ±${Math.round(100 * relativeError)}%`;
}
