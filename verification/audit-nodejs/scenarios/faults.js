// Faults under which every promise must hold.
/** @import { Site } from "../history.js" */
/** @import { Recorder } from "../record/recorder.js" */
import { setTimeout as sleep } from "node:timers/promises";
import { listNodeNames } from "../cluster/cluster.js";
import { SITES } from "../history.js";

export const STEP_MILLIS = 4_000;
// Longer than the 10 s in which a write must land, so that a write that waits for the link is detected.
const LINK_FAULT_MILLIS = 13_000;
const TOMBSTONE_RETENTION_MILLIS = 3_000;
// Longer than the 5 s after which a leader's claim expires.
const LONG_PAUSE_MILLIS = 10_000;
// Shorter than the four election timeouts after which leadership returns, which repairs a route to the resumed node.
const MAX_RESPONSE_MILLIS_AFTER_RESUME = 3_000;

/** @type {Record<string, (recorder: Recorder, nodeNames: string[]) => Promise<unknown>>} */
const NODE_FAULTS = {
  "kill a node": ({ cluster }, [node]) => crashNodes(cluster, [node], () => sleep(STEP_MILLIS)),
  "kill all nodes": ({ cluster }, nodes) => crashNodes(cluster, nodes, () => sleep(STEP_MILLIS)),
  "wipe a disk": ({ cluster }, [node]) => crashNodes(cluster, [node], () => cluster.wipeDisks([node])),
  "restore an old disk": async ({ cluster }, [node]) => {
    await cluster.copyDisks([node]);
    await sleep(STEP_MILLIS);
    await crashNodes(cluster, [node], () => cluster.restoreDisks([node]));
  },
  "restore an old disk beside a stale replica": async ({ cluster }, [current, restored, stale]) => {
    await cluster.copyDisks([restored]);
    await cluster.runNodeCommand("pause", [stale]);
    await sleep(2 * STEP_MILLIS);
    await crashNodes(cluster, [current], async () => {
      await crashNodes(cluster, [restored], () => cluster.restoreDisks([restored]));
      await cluster.runNodeCommand("resume", [stale]);
      await sleep(STEP_MILLIS);
    });
  },
  "pause a node": async ({ cluster }, [node]) => {
    await cluster.runNodeCommand("pause", [node]);
    await sleep(STEP_MILLIS);
    await cluster.runNodeCommand("resume", [node]);
  },
  "step a clock": (recorder, [node]) => stepClocks(recorder, [node]),
  "step all clocks": stepClocks,
};

/** @type {Record<string, (recorder: Recorder, site: Site) => Promise<unknown>>} */
const LINK_FAULTS = {
  "cut the link": ({ cluster }) => degradeLink(cluster, "link cut", "link heal"),
  "cut one direction": ({ cluster }, site) => degradeLink(cluster, `link cut --from ${site}`, "link heal"),
  "throttle the link": ({ cluster }) =>
    degradeLink(cluster, "link set --bandwidth 0.05Mbit", "link set --bandwidth 10Gbit"),
  "pause and rewind replication": async ({ cluster }, site) => {
    await degradeLink(cluster, `replication pause --from ${site}`, "replication resume");
    await cluster.runCommand("replication rewind");
  },
  "wipe a disk that holds a backlog": async (recorder, site) => {
    await recorder.cluster.runCommand("link cut");
    await sleep(STEP_MILLIS);
    const nodes = recorder.random.shuffleItems(listNodeNames(site));
    await recorder.recordFault(`wipe a disk: ${nodes[0]}`, site, async () => {
      await NODE_FAULTS["wipe a disk"](recorder, nodes);
      await recorder.cluster.runCommand("link heal");
    });
  },
};

/**
 * Injects the faults in random order, each once before any repeats.
 * @param {Recorder} recorder
 * @param {number} durationMillis
 */
export async function injectFaults(recorder, durationMillis) {
  const { random } = recorder;
  const names = random.shuffleItems(Object.keys({ ...NODE_FAULTS, ...LINK_FAULTS }));
  const deadline = performance.now() + durationMillis;
  for (let index = 0; performance.now() < deadline; index++) {
    const name = names[index % names.length];
    const site = random.pickItem(SITES);
    const nodes = random.shuffleItems(listNodeNames(site));
    await (name in NODE_FAULTS
      ? recorder.recordFault(`${name}: ${nodes}`, site, () => NODE_FAULTS[name](recorder, nodes))
      : recorder.recordFault(`${name}: ${site}`, "link", () => LINK_FAULTS[name](recorder, site)));
  }
}

/**
 * Pauses a node of each site in turn. The history checks allow any delay until the site is healthy, so a probe bounds
 * the response times of the requests for unlocked keys that start after the node resumes.
 * @param {Recorder} recorder
 */
export async function resumeNodes(recorder) {
  const { cluster, history, random } = recorder;
  for (const site of SITES) {
    const node = random.pickItem(listNodeNames(site));
    let resumeTime = Infinity;
    await recorder.recordFault(`pause ${node}`, site, async () => {
      await cluster.runNodeCommand("pause", [node]);
      await sleep(LONG_PAUSE_MILLIS);
      await cluster.runNodeCommand("resume", [node]);
      resumeTime = performance.now();
    });
    const responseMillis = history.operations
      .filter((operation) => operation.site === site && operation.start > resumeTime)
      .filter(({ key }) => !key.includes("locked"))
      .map(({ start, end }) => Math.round(end - start));
    const longestMillis = Math.max(...responseMillis);
    console.error(`  longest response after the resumption: ${longestMillis} ms`);
    recorder.recordProbe(
      `a resumed node stalls no request: node=${node}, longestMillis=${longestMillis}`,
      /true/,
      responseMillis.length > 0 && longestMillis <= MAX_RESPONSE_MILLIS_AFTER_RESUME,
    );
  }
}

/**
 * Restarts both sites with a tombstone retention that is shorter than a link cut, and then cuts the link.
 * @param {Recorder} recorder
 */
export async function purgeTombstones(recorder) {
  const { cluster, random } = recorder;
  recorder.history.retentionMillis = TOMBSTONE_RETENTION_MILLIS;
  const restart = cluster
    .runCommand("down")
    .then(() => cluster.runCommand(`up --detach --set tombstone_retention=${TOMBSTONE_RETENTION_MILLIS}ms`));
  await Promise.all(SITES.map((site) => recorder.recordFault(`restart ${site}`, site, () => restart)));
  for (const name of ["cut the link", "cut one direction"]) {
    await sleep(2 * STEP_MILLIS);
    await recorder.recordFault(name, "link", () => LINK_FAULTS[name](recorder, random.pickItem(SITES)));
  }
  await Promise.all(SITES.map((site) => recorder.stopWorkload(site)));
  await cluster.waitUntilTombstonesPurged();
}

/**
 * @param {Recorder["cluster"]} cluster
 * @param {string[]} nodeNames
 * @param {() => Promise<unknown>} runWhileDown
 */
export async function crashNodes(cluster, nodeNames, runWhileDown) {
  await cluster.runNodeCommand("kill", nodeNames);
  await runWhileDown();
  await cluster.runNodeCommand("start", nodeNames);
}

/**
 * @param {Recorder} recorder
 * @param {string[]} nodeNames
 */
async function stepClocks({ cluster, random }, nodeNames) {
  for (const offset of [...random.shuffleItems(["20s", "-20s"]), "0s"]) {
    await cluster.runNodeCommand(`clock --offset=${offset}`, nodeNames);
    await sleep(STEP_MILLIS);
  }
}

/**
 * @param {Recorder["cluster"]} cluster
 * @param {string} faultCommand
 * @param {string} undoCommand
 */
async function degradeLink(cluster, faultCommand, undoCommand) {
  await cluster.runCommand(faultCommand);
  await sleep(LINK_FAULT_MILLIS);
  await cluster.runCommand(undoCommand);
}
