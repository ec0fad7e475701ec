/** @import { ChildProcess } from "node:child_process" */
import { spawn } from "node:child_process";
import { once } from "node:events";
import { open, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { SITES } from "../history.js";
import { PARTITION_COUNT } from "../history.js";
import { Cluster, HEAP_MEBIBYTES, JVM_OPTION, LAUNCHER, listNodeNames, TUNING } from "./cluster.js";

const NODE_NAMES = SITES.flatMap(listNodeNames);
const PORTS_PER_NODE = 3;

/** A deployment with TLS on loopback, made by `twinsite init` and run by `twinsite server`. */
export class Deployment extends Cluster {
  /** @type {Map<string, {child: ChildProcess, exit: Promise<unknown>}>} */
  #processes = new Map();

  /** @param {number} basePort */
  async start(basePort) {
    const nodes = NODE_NAMES.map((name, index) => ({
      name,
      host: `127.0.0.${index + 1}`,
      kv_port: basePort + index * PORTS_PER_NODE,
      data_directory: join(this.directory, name, "data"),
    }));
    const inventory = { partition_count: PARTITION_COUNT, tls: true, tuning: TUNING, nodes };
    await writeFile(join(this.directory, "inventory.json"), JSON.stringify(inventory));
    await this.generateConfiguration();
    await Promise.all(NODE_NAMES.map((name) => this.startNode(name)));
    await this.waitUntilHealthy();
  }

  async stop() {
    await Promise.all(NODE_NAMES.map((name) => this.stopNode(name)));
  }

  generateConfiguration() {
    return this.runCommand("init inventory.json --directory .");
  }

  /** @param {string} name */
  async startNode(name) {
    const log = await open(join(this.directory, `${name}.log`), "a");
    const child = spawn(LAUNCHER, ["server", "--config", join(this.directory, name, "node.json")], {
      env: { ...process.env, TWINSITE_JAVA_OPTIONS: `-Xmx${HEAP_MEBIBYTES}m ${JVM_OPTION}` },
      stdio: ["ignore", log.fd, log.fd],
    });
    this.#processes.set(name, { child, exit: once(child, "exit") });
    await log.close();
  }

  /** @param {string} name */
  async stopNode(name) {
    const node = this.#processes.get(name);
    node?.child.kill("SIGTERM");
    await node?.exit;
  }
}
