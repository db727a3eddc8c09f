// Updates the page in place. Replacing elements would discard the keyboard focus, the selected
// text and a click that has begun. Children are matched by their data-key, or else by their index.

function hasSelectedText(node) {
  const selection = getSelection();
  return !selection.isCollapsed && selection.containsNode(node, /*partialContainment=*/true);
}

const getKey = (node, index) => `${node.nodeName} ${node.dataset?.key ?? `#${index}`}`;

function patchText(node, text) {
  // Selected text keeps its value so that it can be copied, and is dimmed once it is outdated.
  // Empty text has nothing to copy, and an alert replaces it.
  const isOutdated = node.data !== text && node.data !== "" && hasSelectedText(node);
  node.parentElement.toggleAttribute("data-outdated", isOutdated);
  if (node.data !== text && !isOutdated) node.data = text;
}

function patchNode(node, newNode) {
  if (node instanceof Text) return patchText(node, newNode.data);
  for (const name of node.getAttributeNames()) {
    if (!newNode.hasAttribute(name)) node.removeAttribute(name);
  }
  for (const { name, value } of newNode.attributes) {
    if (node.getAttribute(name) !== value) node.setAttribute(name, value);
  }
  node.onclick = newNode.onclick;
  patchChildren(node, ...newNode.childNodes);
}

// Like parent.replaceChildren, but does not detach the children that have the focus or a selection.
export function arrangeChildren(parent, children) {
  const retainedChildren = new Set(children);
  for (const child of [...parent.childNodes]) {
    if (!retainedChildren.has(child)) child.remove();
  }
  const isInUse = (child) => child.parentNode === parent &&
    (child.contains(document.activeElement) || hasSelectedText(child));
  let nextChild = null;
  for (const child of [...children].reverse()) {
    const isInPosition = child.parentNode === parent && child.nextSibling === nextChild;
    if (!isInPosition && !isInUse(child)) parent.insertBefore(child, nextChild);
    nextChild = child;
  }
}

// Makes the children of `parent` equal to `newChildren`, which are nodes or strings.
export function patchChildren(parent, ...newChildren) {
  const childrenByKey = new Map([...parent.childNodes].map((node, index) => [getKey(node, index), node]));
  arrangeChildren(parent, newChildren.map((content, index) => {
    const newChild = content instanceof Node ? content : new Text(content);
    const key = getKey(newChild, index);
    const child = childrenByKey.get(key);
    if (!childrenByKey.delete(key)) return newChild;
    patchNode(child, newChild);
    return child;
  }));
}
