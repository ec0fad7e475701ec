// The procedures of docs/disaster-recovery.md. The other site's clients run throughout.
/** @import { Site } from "../history.js" */
/** @import { Recorder } from "../record/recorder.js" */
import { setTimeout as sleep } from "node:timers/promises";
import { listNodeNames, NO_ALERTS } from "../cluster/cluster.js";
import { parseVersion, SITES } from "../history.js";
import { HttpClient } from "../record/http-client.js";
import { crashNodes, STEP_MILLIS } from "./faults.js";

const SAMPLE_SIZE = 100;

/**
 * The site is undamaged, so the rebuild may lose nothing.
 * @param {Recorder} recorder
 */
export async function rebuildSite(recorder) {
  const site = recorder.random.pickItem(SITES);
  recorder.history.rebuiltSite = site;
  await recorder.recordFault(`rebuild ${site}`, site, () => recorder.cluster.runCommand(`site rebuild ${site} --yes`));
}

/**
 * The surviving replica is paused beforehand, so it lacks acknowledged writes.
 * @param {Recorder} recorder
 */
export async function loseTwoDisks(recorder) {
  const { cluster, random } = recorder;
  const site = random.pickItem(SITES);
  const [survivor, ...lostNodes] = random.shuffleItems(listNodeNames(site));
  await recorder.recordFault(`wipe ${lostNodes} and recover`, site, async () => {
    await cluster.runNodeCommand("pause", [survivor]);
    await sleep(STEP_MILLIS);
    await crashNodes(cluster, lostNodes, () => cluster.wipeDisks(lostNodes));
    await cluster.runNodeCommand("resume", [survivor]);
    await recoverSite(recorder, site);
    await waitForSalvage(recorder, site);
  });
}

/**
 * The lost nodes return with their disks after the survivor has taken writes alone.
 * @param {Recorder} recorder
 */
export async function loseTwoNodes(recorder) {
  const { cluster, random } = recorder;
  const site = random.pickItem(SITES);
  const lostNodes = random.shuffleItems(listNodeNames(site)).slice(1);
  await recorder.recordFault(`kill ${lostNodes} and recover`, site, async () => {
    await recorder.stopClients(site);
    await crashNodes(cluster, lostNodes, () => recoverSite(recorder, site).then(() => sleep(2 * STEP_MILLIS)));
    await waitForSalvage(recorder, site);
  });
}

/**
 * The restored site takes writes before the link lets it detect that it went backward.
 * @param {Recorder} recorder
 */
export async function restoreSite(recorder) {
  const { cluster, random } = recorder;
  const site = random.pickItem(SITES);
  const nodes = listNodeNames(site);
  await recorder.recordFault(`restore ${site} from old disks`, site, async () => {
    await cluster.copyDisks(nodes);
    await sleep(2 * STEP_MILLIS);
    await cluster.runCommand("link cut");
    await recorder.stopClients(site);
    await crashNodes(cluster, nodes, () => cluster.restoreDisks(nodes));
    await restartClients(recorder, site);
    await sleep(2 * STEP_MILLIS);
    await cluster.runCommand("link heal");
    await probeEndOfMerge(recorder, site);
  });
}

/**
 * The empty site starts without its link, so it cannot yet prove that it is new.
 * @param {Recorder} recorder
 */
export async function wipeSite(recorder) {
  const { cluster, random } = recorder;
  const site = random.pickItem(SITES);
  const nodes = listNodeNames(site);
  recorder.history.rebuiltSite = site;
  await recorder.recordFault(`wipe ${site}`, site, async () => {
    await recorder.stopClients(site);
    await cluster.runCommand("link cut");
    await crashNodes(cluster, nodes, () => cluster.wipeDisks(nodes));
    await sleep(STEP_MILLIS);
    await probeEmptySite(recorder, site);
    await cluster.runCommand("link heal");
    await probeEndOfMerge(recorder, site);
    await restartClients(recorder, site);
  });
}

/**
 * @param {Recorder} recorder
 * @param {Site} site The site that has lost data.
 */
async function restartClients(recorder, site) {
  recorder.history.dataLoss = { site, time: performance.now() };
  await recorder.startClients(site);
}

/**
 * @param {Recorder} recorder
 * @param {Site} site The site whose partitions are blocked.
 */
async function recoverSite(recorder, site) {
  await recorder.stopClients(site);
  await recorder.cluster.waitForAlerts(/partition_blocked/);
  await recorder.cluster.runCommand(`cluster recover --site ${site} --yes --single-copy`);
  await restartClients(recorder, site);
}

/**
 * Follows the runbook for `writes_salvaged`, which fires if a discarded replica held an unshipped write.
 * @param {Recorder} recorder
 * @param {Site} site The site that was recovered.
 */
function waitForSalvage({ cluster }, site) {
  return cluster.waitForAlerts(NO_ALERTS, () => cluster.deleteSalvageCopies(listNodeNames(site)));
}

/**
 * @param {Recorder} recorder
 * @param {Site} site The site that has started from empty disks.
 */
async function probeEmptySite(recorder, site) {
  const client = new HttpClient(recorder.cluster.getEndpoint(site, "application"));
  const { key } = recorder.random.pickItem(recorder.history.changes);
  for (const kind of /** @type {const} */ (["get", "insert"])) {
    const { outcome, error } = await client.executeRequest({ kind, key, ...(kind === "insert" && { value: "0" }) });
    recorder.recordProbe(`Rule 10: an empty site without its link refuses ${kind}`, /^refused/, `${outcome} ${error}`);
  }
}

/**
 * As soon as the status has no alert, the site must again hold the replicated versions that its feed had shown.
 * @param {Recorder} recorder
 * @param {Site} site The site that has lost data.
 */
async function probeEndOfMerge(recorder, site) {
  const { cluster, history, random } = recorder;
  const replicated = history.changes.filter(
    (change) => change.site === site && parseVersion(change.version).site !== site,
  );
  const sample = Array.from({ length: SAMPLE_SIZE }, () => random.pickItem(replicated));
  const client = new HttpClient(cluster.getEndpoint(site, "read_only"));
  await cluster.waitForAlerts(NO_ALERTS);
  const reads = await Promise.all(sample.map(({ key }) => client.executeRequest({ kind: "metadata", key })));
  const missing = sample.filter(({ version }, index) => (reads[index].version ?? "") < version);
  recorder.recordProbe(
    "Rule 10: the merge is complete once the status has no alert",
    /^\[\]$/,
    JSON.stringify(missing),
  );
}
