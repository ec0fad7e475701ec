// Updates DOM nodes in place, because replacing a node discards its scroll offset, focus, selection and tooltip.
import { splitAtDifference } from "./text.js";

/**
 * Sets the identity of `element` among its siblings. Nodes without one are matched in order.
 * @param {HTMLElement} element
 * @param {string} identity
 */
export function setIdentity(element, identity) {
  element.dataset.identity = identity;
  return element;
}

/** @param {Node} node */
function getIdentity(node) {
  return `${node.nodeName} ${node instanceof HTMLElement ? node.dataset.identity : ""}`;
}

/**
 * @param {Element} element
 * @param {Element} target
 */
function updateAttributes(element, target) {
  for (const name of element.getAttributeNames()) {
    if (!target.hasAttribute(name)) {
      element.removeAttribute(name);
    }
  }
  for (const { name, value } of target.attributes) {
    if (element.getAttribute(name) !== value) {
      element.setAttribute(name, value);
    }
  }
}

/**
 * @param {Node} node
 * @param {Node} target
 */
function updateNode(node, target) {
  if (node instanceof Element && target instanceof Element) {
    updateAttributes(node, target);
    updateChildren(node, [...target.childNodes]);
  } else if (node instanceof Text && target instanceof Text && node.data !== target.data) {
    const [prefix, difference, suffix] = splitAtDifference(target.data, node.data);
    node.replaceData(prefix.length, node.length - prefix.length - suffix.length, difference);
  }
}

/**
 * Makes the children of `parent` equal to `targets`, which must have no event listeners or inline styles.
 * @param {Element} parent
 * @param {Node[]} targets
 */
export function updateChildren(parent, targets) {
  const children = [...parent.childNodes];
  const identities = children.map(getIdentity);
  let nextIndex = 0;
  for (const target of targets) {
    const index = identities.indexOf(getIdentity(target), nextIndex);
    if (index === -1) {
      parent.insertBefore(target, children[nextIndex] ?? null);
    } else {
      children.slice(nextIndex, index).forEach((child) => child.remove());
      updateNode(children[index], target);
      nextIndex = index + 1;
    }
  }
  children.slice(nextIndex).forEach((child) => child.remove());
}
