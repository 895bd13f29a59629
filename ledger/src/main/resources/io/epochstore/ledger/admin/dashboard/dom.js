// Every element is built here, and a string only ever becomes a text node or an attribute value, never markup.

const SVG_NAMESPACE = 'http://www.w3.org/2000/svg';
const SVG_TAGS = new Set(['svg', 'path', 'rect', 'line']);

export function getElement(id) {
  return document.getElementById(id);
}

/** Omits attributes and children that are null, undefined or false. Children may be nested in arrays. */
export function createElement(tag, attributes = {}, ...children) {
  const element = SVG_TAGS.has(tag) ? document.createElementNS(SVG_NAMESPACE, tag) : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    if (isPresent(value)) element.setAttribute(name, value);
  }
  element.append(...children.flat(Infinity).filter(isPresent));
  return element;
}

/** Gives element `id` these children. It changes only what differs, so focus, hover and text selection survive. */
export function renderInto(id, ...children) {
  updateChildren(getElement(id), createElement('div', {}, children));
}

/** Calls `listener(value, event)` for events on any element that has the attribute `data-NAME="value"`. */
export function addDataListener(eventType, name, listener) {
  document.addEventListener(eventType, (event) => {
    const value = event.target.closest?.(`[data-${name}]`)?.getAttribute(`data-${name}`);
    if (isPresent(value)) listener(value, event);
  });
}

/** Returns a horizontal bar of `{fraction, className}` segments. A fraction above 0 is always visible. */
export function createBar(segments) {
  let offset = 0;
  const rectangles = segments.filter(({ fraction }) => fraction > 0).map(({ fraction, className }) => {
    const width = Math.max(1, 100 * fraction);
    offset += width;
    return createElement('rect', { x: offset - width, width, height: 1, class: className });
  });
  const attributes = { class: 'bar', viewBox: '0 0 100 1', preserveAspectRatio: 'none', 'aria-hidden': 'true' };
  return createElement('svg', attributes, rectangles);
}

function isPresent(value) {
  return value !== null && value !== undefined && value !== false;
}

function updateChildren(target, source) {
  const sourceChildren = [...source.childNodes];
  while (target.childNodes.length > sourceChildren.length) target.lastChild.remove();
  const targetChildren = [...target.childNodes];
  sourceChildren.forEach((sourceChild, index) => {
    const targetChild = targetChildren[index];
    if (!targetChild) {
      target.append(sourceChild);
    } else if (targetChild.nodeName !== sourceChild.nodeName) {
      targetChild.replaceWith(sourceChild);
    } else if (!targetChild.isEqualNode(sourceChild)) {
      updateNode(targetChild, sourceChild);
    }
  });
}

function updateNode(target, source) {
  if (target.nodeType === Node.TEXT_NODE) {
    target.data = source.data;
    return;
  }
  for (const name of target.getAttributeNames()) {
    if (!source.hasAttribute(name)) target.removeAttribute(name);
  }
  for (const { name, value } of source.attributes) target.setAttribute(name, value);
  updateChildren(target, source);
}
