// Controls that several panels share.

import { isReadOnly } from './api.js';
import { createElement } from './dom.js';
import { formatNames } from './format.js';

/** The keys of the name lists that the user has expanded. Each poll renders them again. */
const expandedKeys = new Set();

export function addControlListeners() {
  document.addEventListener('toggle', ({ target }) => {
    if (target.open) expandedKeys.add(target.dataset.key);
    else expandedKeys.delete(target.dataset.key);
  }, { capture: true });
}

/** Returns a button that opens the dialog of a change. */
export function createChangeButton(attributes, label) {
  const readOnlyAttributes = isReadOnly() && { disabled: true, title: 'This needs the admin token.' };
  return createElement('button', { ...attributes, ...readOnlyAttributes }, `${label}…`);
}

/** Returns the first `maxCount` names, and the others on a click. `key` identifies the list across renderings. */
export function createNameList(key, names, maxCount) {
  if (names.length <= maxCount) return names.join(', ');
  return createElement('details', { 'data-key': key, open: expandedKeys.has(key) && '' },
    createElement('summary', {}, formatNames(names, maxCount)), names.slice(maxCount).join(', '));
}
