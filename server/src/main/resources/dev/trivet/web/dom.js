// Builds and updates the DOM. Server data enters it only as text nodes.

export function getElement(id) {
  const element = document.getElementById(id);
  if (!element) throw new Error(`the page has no element with id ${id}`);
  return element;
}

export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children.filter((child) => child != null));
  return element;
}

function updateNode(node, template) {
  if (node.isEqualNode(template)) return;
  if (node instanceof Text) {
    node.data = template.data;
    return;
  }
  for (const name of node.getAttributeNames()) {
    if (!template.hasAttribute(name)) node.removeAttribute(name);
  }
  for (const { name, value } of template.attributes) {
    // The Content-Security-Policy refuses a style attribute, but not the property.
    if (name === "style") node.style.cssText = value;
    else node.setAttribute(name, value);
  }
  updateChildren(node, [...template.childNodes]);
}

/** A node corresponds to the template with its id, or else with its name and index. */
function updateChildren(parent, templates) {
  const getKey = (node, index) => node.id || `${node.nodeName} ${index}`;
  const nodes = new Map([...parent.childNodes].map((node, index) => [getKey(node, index), node]));
  const templateKeys = new Set(templates.map(getKey));
  for (const [key, node] of nodes) {
    if (!templateKeys.has(key)) node.remove();
  }
  templates.forEach((template, index) => {
    const node = nodes.get(getKey(template, index)) ?? template;
    updateNode(node, template);
    if (parent.childNodes[index] !== node) parent.insertBefore(node, parent.childNodes[index] ?? null);
  });
}

/** Updates the existing nodes in place, so that focus, a text selection or a click survives. */
export function updateContent(id, templates) {
  const focused = document.activeElement;
  updateChildren(getElement(id), templates);
  // Moving a node clears its focus.
  if (focused instanceof HTMLElement && focused !== document.activeElement) focused.focus({ preventScroll: true });
}
