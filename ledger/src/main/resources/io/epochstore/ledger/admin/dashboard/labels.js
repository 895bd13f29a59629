// Changes of a node's rack and host, and their forecast.

import { createElement } from './dom.js';
import { formatInteger } from './format.js';

const FORECAST_ROWS = {
  Racks: (placement) => formatInteger(placement.rack_count),
  'Partitions with 2 copies in a rack': (placement) => formatInteger(placement.shared_rack_partitions),
  'Partitions with 2 copies on a host': (placement) => formatInteger(placement.shared_host_partitions),
  'Fullest node': (placement) => `${placement.max_fill_percent}% (${placement.fullest_node})`,
};

export function describeLabelChange(oldLabels, newLabels) {
  return ['rack', 'host'].filter((key) => oldLabels[key] !== newLabels[key])
    .map((key) => `${key} ${oldLabels[key]} → ${newLabels[key]}`).join(', ');
}

/** Returns each distinct change with the names of its nodes. */
export function describeLabelChanges(changes) {
  return [...Map.groupBy(changes, (change) => describeLabelChange(change.old_labels, change.new_labels))]
    .map(([text, group]) => `${text} (${group.map(({ node }) => node).join(', ')})`).join('; ');
}

export function createForecast({ current, approved, balanced }) {
  const createRow = (cellTag, cells) => createElement('tr', {}, cells.map((cell) => createElement(cellTag, {}, cell)));
  return createElement('table', { class: 'forecast' },
    createElement('thead', {}, createRow('th', ['Placement', 'Now', 'Once approved', 'After the moves'])),
    createElement('tbody', {}, Object.entries(FORECAST_ROWS)
      .map(([title, formatValue]) => createRow('td', [title, ...[current, approved, balanced].map(formatValue)]))));
}
