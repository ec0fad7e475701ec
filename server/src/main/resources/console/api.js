const TIMEOUT_MILLIS = 30_000;

/** A response whose status is not 2xx. */
export class HttpError extends Error {
  /**
   * @param {number} status
   * @param {string} message
   */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/**
 * Returns a 2xx response, and throws an `HttpError` with the problem's detail for any other.
 * @param {string} path
 * @param {RequestInit} options
 */
export async function fetchResource(path, options = {}) {
  const signals = [AbortSignal.timeout(TIMEOUT_MILLIS), ...(options.signal ? [options.signal] : [])];
  // fetch rejects a relative URL if the page's URL contains credentials; location.origin has none.
  const response = await fetch(location.origin + path, { ...options, signal: AbortSignal.any(signals) });
  if (!response.ok) {
    // A proxy's error response need not be JSON.
    const problem = await response.json().catch(() => null);
    throw new HttpError(response.status, problem?.detail ?? `the request failed: status=${response.status}`);
  }
  return response;
}

/** @param {string} path */
export async function fetchJson(path) {
  return (await fetchResource(path)).json();
}

/**
 * Like `Object.fromEntries`, but integer names keep their position instead of coming first.
 * @param {[string, unknown][]} entries
 */
export function createOrderedObject(entries) {
  return new Proxy(Object.fromEntries(entries), { ownKeys: () => [...new Set(entries.map(([name]) => name))] });
}

/**
 * @param {string} name
 * @param {unknown} value
 * @param {{source: string}} [context]
 */
function preserveValue(name, value, context) {
  if (value instanceof Object && Object.keys(value).some((member) => member.startsWith("~"))) {
    return createOrderedObject(Object.entries(value).map(([member, child]) => [member.replace(/^~/, ""), child]));
  }
  if (typeof value !== "number") {
    return value;
  }
  if (context === undefined) {
    throw new Error(`this browser lacks JSON.rawJSON and could round a number: name=${name}`);
  }
  return String(value) === context.source ? value : JSON.rawJSON(context.source);
}

/**
 * Like `fetchJson`, for a response with attributes: `JSON.stringify` reproduces each number and the order of members.
 * @param {string} path
 * @param {RequestInit} options
 */
export async function fetchLosslessJson(path, options) {
  const json = await (await fetchResource(path, options)).text();
  // `JSON.parse` sorts integer names, so each name that may be one, or start with "~", gets that prefix until it is revived.
  return JSON.parse(json.replace(/[{,]\s*"(?=[\d\\~])(?=(?:[^"\\]|\\.)*"\s*:)/g, "$&~"), preserveValue);
}
