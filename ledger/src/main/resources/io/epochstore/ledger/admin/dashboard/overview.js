// The header, the failing health checks, and the cluster's totals.

import { createBar, createElement, renderInto } from './dom.js';
import { formatBytes, formatConstant, formatCount, formatInteger, formatNames, formatShortNumber } from './format.js';

const HEALTH_LABELS = { OK: 'Healthy', WARNING: 'Warning', CRITICAL: 'Critical' };
const ROLE_CLASSES = { leader: 'ok', follower: 'ok', starting: 'warning', unreachable: 'critical' };
const NEARLY_FULL_FRACTION = 0.85;

/** Indexed by the number of live copies. */
const COPY_CLASSES = ['critical', 'critical', 'warning', 'ok'];
const COPY_LABELS = ['No live copy', '1 live copy', '2 live copies', '3 live copies'];

export function renderOverview(cluster) {
  const healthLabel = cluster.stale ? 'Stale' : HEALTH_LABELS[cluster.health];
  const healthClass = cluster.stale ? 'critical' : cluster.health.toLowerCase();
  document.title = `${healthLabel} · Epochstore`;
  renderInto('summary',
    createElement('span', { id: 'health', class: `badge ${healthClass}` }, healthLabel),
    createElement('span', {}, 'Epoch ', createElement('strong', {}, formatInteger(cluster.epoch ?? '–'))),
    createElement('span', { class: 'muted', title: cluster.cluster_id }, `Cluster ${cluster.cluster_id.slice(0, 8)}`));
  renderInto('checks', cluster.checks.map(createCheck));
  renderInto('totals', createRedundancyTotal(cluster), createNodeTotal(cluster), createSpaceTotal(cluster),
    createPartitionTotal(cluster));
}

export function renderMembers(members) {
  renderInto('members', members.map((member) => createElement('span', { title: `${member.role}, ${member.admin_url}` },
    createElement('i', { class: `dot ${ROLE_CLASSES[member.role]}` }),
    member.name,
    member.role !== 'follower' && createElement('span', { class: 'muted' }, ` ${member.role}`))));
}

function createCheck(check) {
  const severityClass = check.severity.toLowerCase();
  return createElement('div', { class: `check ${severityClass}` },
    createElement('code', {}, check.code),
    createElement('p', {}, createElement('strong', {}, check.message), createElement('span', {}, check.advice)),
    check.nodes.length > 0 && createElement('button',
      { 'data-select': JSON.stringify(check.nodes), title: formatNames(check.nodes, 30) },
      `Select ${formatCount(check.nodes.length, 'node')}`));
}

function createTotal(title, value, segments, details) {
  return createElement('div', { class: 'panel total' },
    createElement('h2', {}, title),
    createElement('strong', {}, value),
    createBar(segments),
    details.map((detail) => createElement('p', { class: 'muted' }, detail)));
}

function createRedundancyTotal({ redundancy, min_live_copies: minLiveCopies, partition_count: partitionCount }) {
  const groups = redundancy.filter((group) => group.partition_count > 0);
  return createTotal('Lowest redundancy',
    groups.length === 0 ? 'No placement' : COPY_LABELS[Math.min(3, minLiveCopies)],
    groups.map((group) => ({
      fraction: group.partition_count / partitionCount,
      className: COPY_CLASSES[group.live_copies],
    })),
    groups.map((group) =>
      `${COPY_LABELS[group.live_copies]}: ${formatShortNumber(group.blob_count)} blobs, ${formatBytes(group.byte_count)}`));
}

function createNodeTotal({ nodes_by_health: healthCounts, nodes_by_state: stateCounts }) {
  const { UP: upCount = 0, DOWN: downCount = 0, FAILED: failedCount = 0 } = healthCounts;
  const nodeCount = upCount + downCount + failedCount;
  const states = Object.entries(stateCounts).filter(([, count]) => count > 0)
    .map(([state, count]) => `${formatInteger(count)} ${formatConstant(state).toLowerCase()}`);
  return createTotal('Nodes', `${formatInteger(upCount)} of ${formatInteger(nodeCount)} up`,
    [{ fraction: (downCount + failedCount) / nodeCount, className: 'critical' },
      { fraction: upCount / nodeCount, className: 'ok' }],
    [states.join(', ')]);
}

function createSpaceTotal({ used_bytes: usedBytes, free_bytes: freeBytes, blob_count: blobCount }) {
  const fraction = usedBytes / (usedBytes + freeBytes);
  return createTotal('Space', `${formatBytes(usedBytes)} used`,
    [{ fraction, className: fraction > NEARLY_FULL_FRACTION ? 'warning' : 'accent' }],
    [`${formatCount(blobCount, 'blob')}; ${formatBytes(freeBytes)} free`]);
}

function createPartitionTotal({ partition_count: count, unsettled_partitions: unsettledCount, bytes_moved: movedBytes }) {
  return createTotal('Partitions', unsettledCount === 0 ? 'All settled' : `${formatInteger(unsettledCount)} unsettled`,
    [{ fraction: unsettledCount / count, className: 'accent' }, { fraction: 1 - unsettledCount / count, className: 'ok' }],
    [`${formatCount(count, 'partition')}; ${formatBytes(movedBytes)} moved so far`]);
}
