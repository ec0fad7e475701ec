/** @import { Change, Expiration, Site } from "../history.js" */
/** @import { HttpClient } from "./http-client.js" */
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { formatVersion, padDecimal } from "../history.js";

const HEARTBEAT_TIMEOUT_MILLIS = 3_000;
const RECONNECT_DELAY_MILLIS = 200;

/**
 * Follows one site's change feed from its beginning, and resumes at a random node after each failure. It reads a
 * partition from the beginning again if its cursor has expired.
 */
export class ChangeFeed {
  /** @type {Map<number, string>} */
  #cursors = new Map();
  /** @type {Map<number, number>} */
  #readIndexes = new Map();
  #controller = new AbortController();

  /**
   * @param {Site} site
   * @param {HttpClient} client
   * @param {(change: Change) => void} onChange
   * @param {(expiration: Expiration) => void} onExpiration
   */
  constructor(site, client, onChange, onExpiration) {
    this.site = site;
    this.client = client;
    this.onChange = onChange;
    this.onExpiration = onExpiration;
    this.completion = this.#followChanges();
  }

  async close() {
    this.#controller.abort();
    await this.completion;
  }

  /** Reads the changes that remain after `close`. */
  async readRemainder() {
    // No write happens any more, so a read from the beginning cannot expire.
    if (!(await this.#readChanges("follow=false", {})) && !(await this.#readChanges("follow=false", {}))) {
      throw new Error(`a cursor expired twice after convergence: site=${this.site}`);
    }
  }

  async #followChanges() {
    const { signal } = this.#controller;
    while (!signal.aborted) {
      const options = { signal, timeout: HEARTBEAT_TIMEOUT_MILLIS };
      await this.#readChanges("follow=true&heartbeat=500ms", options).catch(() => sleep(RECONNECT_DELAY_MILLIS));
    }
  }

  /**
   * @param {string} query
   * @param {import("./http-client.js").Options} options
   * @returns {Promise<boolean>} False if a cursor has expired.
   */
  async #readChanges(query, options) {
    const cursors = [...this.#cursors.values()].join(",");
    const path = `/v1/changes?${query}${cursors && `&cursor=${cursors}`}`;
    const response = await this.client.openResponse("GET", path, options);
    for await (const line of createInterface({ input: response })) {
      if (response.statusCode === 410) {
        this.#discardExpiredPartitions(line);
        return false;
      }
      if (response.statusCode !== 200) {
        throw new Error(`change feed was refused: site=${this.site}, response=${line}`);
      }
      if (line) {
        this.#recordLine(line);
      }
    }
    return true;
  }

  /** @param {string} line */
  #discardExpiredPartitions(line) {
    const { code, partitions } = JSON.parse(line);
    if (code !== "cursor_expired" || !partitions?.length) {
      throw new Error(`status 410 must name the expired partitions: site=${this.site}, response=${line}`);
    }
    for (const partition of partitions) {
      this.#cursors.delete(partition);
      this.#readIndexes.set(partition, (this.#readIndexes.get(partition) ?? 0) + 1);
      this.onExpiration({ site: this.site, partition, time: performance.now() });
    }
  }

  /** @param {string} line */
  #recordLine(line) {
    const { partition, cursor, key, kind, version, cas, coalesced = false } = JSON.parse(line);
    this.#cursors.set(partition, cursor);
    const time = performance.now();
    this.onChange({
      site: this.site,
      key,
      kind,
      version: formatVersion(version),
      cas: padDecimal(cas),
      coalesced,
      time,
      readIndex: this.#readIndexes.get(partition) ?? 0,
    });
  }
}
