/** @import { Request, Response } from "../history.js" */
/** @import { Endpoint } from "../cluster/cluster.js" */
import { randomInt } from "node:crypto";
import http from "node:http";
import https from "node:https";
import { text } from "node:stream/consumers";
import { ATTRIBUTE_NAMES, formatVersion, padDecimal } from "../history.js";

const IDLE_TIMEOUT_MILLIS = 45_000;

/** @type {Record<string, Response["outcome"]>} */
const OUTCOMES_BY_CODE = {
  not_found: "not_found",
  precondition_failed: "conflict",
  lost_to_lock_holder: "conflict",
  not_locked: "conflict",
  locked: "locked",
  ambiguous: "ambiguous",
  internal_error: "ambiguous",
};

/** @type {Record<Request["kind"], [method: string, suffix: string]>} */
const ROUTES = {
  get: ["GET", ""],
  metadata: ["GET", "/metadata"],
  put: ["PUT", ""],
  insert: ["PUT", ""],
  delete: ["DELETE", ""],
  attribute: ["PUT", `/attributes/${ATTRIBUTE_NAMES.attribute}`],
  import: ["PUT", `/attributes/${ATTRIBUTE_NAMES.import}`],
  lock: ["POST", "/lock"],
  unlock: ["DELETE", "/lock"],
};

/** @typedef {{headers?: http.OutgoingHttpHeaders, body?: string, timeout?: number, signal?: AbortSignal}} Options */

/** Sends each request to a random node of one site. */
export class HttpClient {
  name = "http";

  /** @param {Endpoint} endpoint */
  constructor(endpoint) {
    this.endpoint = endpoint;
  }

  /** @type {(method: string, path: string, options?: Options) => Promise<http.IncomingMessage>} */
  openResponse = (method, path, { body, ...options } = {}) => {
    const { nodes, username, password, certificate } = this.endpoint;
    const url = nodes[randomInt(nodes.length)].http_url + path;
    const defaults = { method, auth: `${username}:${password}`, ca: certificate, timeout: IDLE_TIMEOUT_MILLIS };
    return new Promise((resolve, reject) => {
      const request = (url.startsWith("https") ? https : http).request(url, { ...defaults, ...options }, resolve);
      request.on("timeout", () => request.destroy(new Error(`request timed out: url=${url}`)));
      request.on("error", reject).end(body);
    });
  };

  /** @type {(method: string, path: string, options?: Options) => Promise<{status: number, headers: http.IncomingHttpHeaders, body: string}>} */
  sendRequest = async (method, path, options) => {
    const response = await this.openResponse(method, path, options);
    return { status: Number(response.statusCode), headers: response.headers, body: await text(response) };
  };

  /** @param {string} path */
  async getJson(path) {
    return JSON.parse((await this.sendRequest("GET", path)).body);
  }

  /**
   * @param {Request} request
   * @returns {Promise<Response>}
   */
  async executeRequest({ kind, key, value, flags, expectedCas, token, ttlSeconds }) {
    const [method, suffix] = ROUTES[kind];
    const path = `/v1/documents/${encodeURIComponent(key)}${suffix}${ttlSeconds ? `?ttl=${ttlSeconds}s` : ""}`;
    const headers = {
      ...(flags !== undefined && { "Document-Flags": flags }),
      ...(expectedCas && { "If-Match": `"${BigInt(expectedCas)}"` }),
      ...(kind === "insert" && { "If-None-Match": "*" }),
      ...(token && { "Lock-Token": token }),
    };
    const body = kind in ATTRIBUTE_NAMES ? JSON.stringify(value) : value;
    return this.sendRequest(method, path, { headers, body }).then(
      (response) => parseResponse(kind, response),
      (error) => ({ outcome: error.code === "ECONNREFUSED" ? "refused" : "ambiguous", error: error.message }),
    );
  }
}

/**
 * @param {Request["kind"]} kind
 * @param {Awaited<ReturnType<HttpClient["sendRequest"]>>} response
 * @returns {Response}
 */
function parseResponse(kind, { status, headers, body }) {
  if (status >= 400) {
    const { code, detail } = JSON.parse(body);
    return { outcome: OUTCOMES_BY_CODE[code] ?? "refused", error: `${status} ${code} ${detail}` };
  }
  if (kind === "get") {
    const cas = padDecimal(JSON.parse(String(headers.etag)));
    return { outcome: "ok", body, cas, flags: Number(headers["document-flags"]) };
  }
  const { cas, version, token } = JSON.parse(body || "{}");
  return {
    outcome: "ok",
    ...(cas && { cas: padDecimal(cas), version: formatVersion(version) }),
    ...(token && { token }),
  };
}
