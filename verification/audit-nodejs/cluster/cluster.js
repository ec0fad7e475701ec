/** @import { Site } from "../history.js" */
import { execFile } from "node:child_process";
import { existsSync, readFileSync } from "node:fs";
import { readdir, rename, rm } from "node:fs/promises";
import { join, resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { SITES } from "../history.js";
import { HttpClient } from "../record/http-client.js";

export const LAUNCHER = fileURLToPath(new URL("../../../bin/twinsite", import.meta.url));
export const HEAP_MEBIBYTES = 768;
// Six nodes share one host: less compilation and a longer election timeout prevent elections without a fault.
export const JVM_OPTION = "-XX:TieredStopAtLevel=1";
export const TUNING = { election_timeout: "1s", cache_size: "64MiB", wal_size: "64MiB", wal_segment_size: "32MiB" };
export const NO_ALERTS = /^\[\]$/;

/**
 * Omits `disk_low`, because its forecast includes every other program that writes to the host's file system.
 * @param {{cause: string}[]} alerts
 */
const formatAlerts = (alerts) => JSON.stringify(alerts.filter(({ cause }) => cause !== "disk_low"));
export const runProgram = promisify(execFile);

const COMMAND_TIMEOUT_MILLIS = 300_000;
const STATUS_TIMEOUT_MILLIS = 120_000;
const STATUS_INTERVAL_MILLIS = 500;
// Longer than the four election timeouts after which a returned node gets its leaderships back.
const LEADER_STABILITY_MILLIS = 5_000;

/**
 * @typedef {object} Endpoint
 * @property {{kv_address: string, http_url: string}[]} nodes
 * @property {string} username
 * @property {string} password
 * @property {string} [caFile]
 * @property {Buffer} [certificate] The contents of `caFile`.
 */

/** @param {Site} site */
export function listNodeNames(site) {
  return [1, 2, 3].map((number) => `${site}-${number}`);
}

/** An operator's access to a cluster: its directory, the command line and the status. */
export class Cluster {
  /** @param {string} directory */
  constructor(directory) {
    this.directory = directory;
  }

  /** @param {string} commandLine The arguments of `twinsite`, separated by spaces. */
  async runCommand(commandLine) {
    const env = { ...process.env, TWINSITE_DIRECTORY: this.directory };
    const options = { env, cwd: this.directory, timeout: COMMAND_TIMEOUT_MILLIS };
    return (await runProgram(LAUNCHER, commandLine.split(" "), options)).stdout;
  }

  /**
   * @param {string} subcommand
   * @param {string[]} nodeNames
   */
  runNodeCommand(subcommand, nodeNames) {
    return Promise.all(nodeNames.map((name) => this.runCommand(`node ${subcommand} ${name}`)));
  }

  /**
   * @param {Site} site
   * @param {string} role
   * @returns {Endpoint}
   */
  getEndpoint(site, role) {
    /** @type {{ca_file?: string, sites: {name: string, nodes: Endpoint["nodes"]}[]}} */
    const { ca_file, sites } = this.#readJson("cluster.json");
    /** @type {{users: {username: string, password: string}[]}} */
    const { users } = this.#readJson("credentials.json");
    const [{ nodes }] = sites.filter(({ name }) => name === site);
    const [user] = users.filter(({ username }) => username === role);
    const caFile = ca_file && resolve(this.directory, ca_file);
    return { nodes, ...user, ...(caFile && { caFile, certificate: readFileSync(caFile) }) };
  }

  readStatus(path = "/v1/status") {
    return new HttpClient(this.getEndpoint("east", "monitor")).getJson(path);
  }

  /**
   * @param {RegExp} expected Is matched against the status's alerts as JSON.
   * @param {() => Promise<unknown>} [beforeRead] Runs before each read of the status.
   */
  async waitForAlerts(expected, beforeRead) {
    const deadline = performance.now() + STATUS_TIMEOUT_MILLIS;
    let alerts;
    do {
      await sleep(STATUS_INTERVAL_MILLIS);
      await beforeRead?.();
      alerts = await this.readStatus().then((status) => formatAlerts(status.alerts), String);
      if (performance.now() > deadline) {
        throw new Error(`timed out waiting for the status: expected=${expected}, alerts=${alerts}`);
      }
    } while (!expected.test(alerts));
  }

  /** Waits until there is no alert, and leaderships have stopped moving. */
  async waitUntilHealthy() {
    await this.waitForAlerts(NO_ALERTS);
    let leaders;
    do {
      leaders = await this.#readLeaders();
      await sleep(LEADER_STABILITY_MILLIS);
    } while (leaders !== (await this.#readLeaders()));
  }

  /** Waits until no leader has a tombstone, so that no purge changes a document between two later reads. */
  async waitUntilTombstonesPurged() {
    const deadline = performance.now() + STATUS_TIMEOUT_MILLIS;
    let tombstoneCounts;
    do {
      if (performance.now() > deadline) {
        throw new Error(`timed out waiting for the purge: tombstone_counts=${tombstoneCounts}`);
      }
      // The metric covers only the partitions that have a leader.
      await this.waitForAlerts(NO_ALERTS);
      tombstoneCounts = await Promise.all(SITES.flatMap((site) => this.#readTombstoneCounts(site)));
    } while (tombstoneCounts.some((count) => count !== 0));
  }

  /** @param {Site} site */
  #readTombstoneCounts(site) {
    const endpoint = this.getEndpoint(site, "monitor");
    return endpoint.nodes.map(async (node) => {
      const { body } = await new HttpClient({ ...endpoint, nodes: [node] }).sendRequest("GET", "/metrics");
      return Number(/^twinsite_tombstones\{.*\} (\S+)$/m.exec(body)?.[1]);
    });
  }

  /**
   * Pauses the nodes while it copies their data directories, so each copy is a crash image.
   * @param {string[]} nodeNames
   */
  async copyDisks(nodeNames) {
    await this.runNodeCommand("pause", nodeNames);
    for (const path of this.#getDataDirectories(nodeNames)) {
      await runProgram("cp", ["--archive", path, `${path}.copy`]);
    }
    await this.runNodeCommand("resume", nodeNames);
  }

  /** @param {string[]} nodeNames */
  async wipeDisks(nodeNames) {
    await Promise.all(this.#getDataDirectories(nodeNames).map((path) => rm(path, { recursive: true })));
  }

  /** @param {string[]} nodeNames */
  async restoreDisks(nodeNames) {
    await this.wipeDisks(nodeNames);
    await Promise.all(this.#getDataDirectories(nodeNames).map((path) => rename(`${path}.copy`, path)));
  }

  /**
   * Deletes the readable copies of salvaged writes. `writes_salvaged` then ends once the pending files are reinserted.
   * @param {string[]} nodeNames
   */
  async deleteSalvageCopies(nodeNames) {
    const directories = this.#getDataDirectories(nodeNames).map((path) => join(path, "salvage"));
    for (const directory of directories.filter((path) => existsSync(path))) {
      const names = (await readdir(directory)).filter((name) => /^partition-.*\.ndjson\.gz$/.test(name));
      await Promise.all(names.map((name) => rm(join(directory, name))));
    }
  }

  /** @param {string[]} nodeNames */
  #getDataDirectories(nodeNames) {
    return nodeNames.map((name) => join(this.directory, name, "data"));
  }

  async #readLeaders() {
    /** @type {{partitions: {leader: string | null}[]}} */
    const { partitions } = await this.readStatus("/v1/status/partitions");
    return partitions.map(({ leader }) => leader).join();
  }

  /** @param {string} fileName */
  #readJson(fileName) {
    return JSON.parse(readFileSync(join(this.directory, fileName), "utf8"));
  }
}
