// Builds DOM nodes. Strings become text nodes, so no value from the server is ever parsed as markup.

/**
 * @param {string} tagName
 * @param {string} className
 * @param {...(Node | string)} children
 */
export function createElement(tagName, className, ...children) {
  const element = document.createElement(tagName);
  element.className = className;
  element.append(...children);
  return element;
}

/**
 * @param {string} tagName
 * @param {Record<string, string | number>} attributes
 * @param {...(Node | string)} children
 */
export function createSvgElement(tagName, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tagName);
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, String(value));
  }
  element.append(...children);
  return element;
}

/**
 * @param {"th" | "td"} cellTagName
 * @param {(Node | string)[]} cells
 */
export function createRow(cellTagName, cells) {
  return createElement("tr", "", ...cells.map((cell) => createElement(cellTagName, "", cell)));
}

/** @param {string} id */
export function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/**
 * @param {string} label
 * @param {() => unknown} handleClick
 */
export function createButton(label, handleClick) {
  const button = createElement("button", "", label);
  button.addEventListener("click", handleClick);
  return button;
}

/**
 * @param {string} route a result of `formatRoute`
 * @param {Node | string} label
 */
export function createLink(route, label) {
  const link = createElement("a", "", label);
  link.setAttribute("href", route);
  return link;
}

/**
 * @param {string} className
 * @param {Record<string, Node | string>} valuesByLabel
 */
export function createDefinitions(className, valuesByLabel) {
  const items = Object.entries(valuesByLabel).map(([label, value]) =>
    createElement("div", "", createElement("dt", "", label), createElement("dd", "", value)),
  );
  return createElement("dl", className, ...items);
}

/** @param {string[]} messages */
export function createMessages(messages) {
  return messages.map((message) => createElement("li", "", message));
}
