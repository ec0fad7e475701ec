// The URL's fragment, `#view?parameters`, holds the whole navigation state.

/**
 * @param {string} view
 * @param {RouteParameters} parameters of which empty ones are omitted
 */
export function formatRoute(view, parameters) {
  const query = formatQuery(parameters);
  return query === "" ? `#${view}` : `#${view}?${query}`;
}

/** @param {RouteParameters} parameters of which empty ones are omitted */
export function formatQuery(parameters) {
  const entries = Object.entries(parameters).flatMap(([name, value]) => (value ? [[name, value]] : []));
  return String(new URLSearchParams(entries));
}

/** @returns {{view: string, parameters: RouteParameters}} */
export function getRoute() {
  const [view, ...queryParts] = location.hash.slice(1).split("?");
  return { view, parameters: Object.fromEntries(new URLSearchParams(queryParts.join("?"))) };
}

/**
 * Opens `route`, and renders it again if it is the current one.
 * @param {string} route
 */
export function openRoute(route) {
  if (location.hash === route) {
    dispatchEvent(new HashChangeEvent("hashchange"));
  } else {
    location.hash = route;
  }
}
