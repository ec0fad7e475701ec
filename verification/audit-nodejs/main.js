// Runs each scenario under load on a temporary cluster, and checks its history.
// See verification/audit/README.md.
import { mkdtemp, rm, writeFile } from "node:fs/promises";
import { availableParallelism, loadavg, tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import { checkHistory, findChangedDocuments } from "./check/checker.js";
import { Deployment } from "./cluster/deployment.js";
import { LocalCluster } from "./cluster/local-cluster.js";
import { SITES } from "./history.js";
import { Recorder } from "./record/recorder.js";
import { loseTwoDisks, loseTwoNodes, rebuildSite, restoreSite, wipeSite } from "./scenarios/disasters.js";
import { injectFaults, purgeTombstones, resumeNodes, STEP_MILLIS } from "./scenarios/faults.js";
import { probeLimits } from "./scenarios/limits.js";
import { changeMembership, renewCertificates } from "./scenarios/membership.js";
import { probeSecurity } from "./scenarios/security.js";

const MAX_PRINTED_VIOLATIONS = 10;

/** @typedef {(recorder: Recorder) => Promise<void>} Scenario */

/** @type {Record<string, Scenario>} */
const LOCAL_SCENARIOS = {
  faults: (recorder) => injectFaults(recorder, options.faultMillis),
  "resume-node": resumeNodes,
  membership: changeMembership,
  "rebuild-site": rebuildSite,
  "lose-two-disks": loseTwoDisks,
  "lose-two-nodes": loseTwoNodes,
  "restore-site": restoreSite,
  "wipe-site": wipeSite,
  "purge-tombstones": purgeTombstones,
};

/** @type {Record<string, Scenario>} */
const DEPLOYMENT_SCENARIOS = {
  security: probeSecurity,
  "renew-certificates": (recorder) => renewCertificates(recorder, /** @type {Deployment} */ (recorder.cluster)),
  limits: probeLimits,
};

function parseOptions() {
  const allNames = Object.keys({ ...LOCAL_SCENARIOS, ...DEPLOYMENT_SCENARIOS });
  const { values, positionals } = parseArgs({
    allowPositionals: true,
    options: { "base-port": { type: "string", default: "26000" } },
  });
  const [seed, seconds, ...names] = positionals;
  if (!(Number(seconds) > 0) || names.some((name) => !allNames.includes(name))) {
    console.error(`usage: bin/audit-nodejs SEED SECONDS [--base-port PORT] [${allNames.join("|")}]...`);
    process.exit(2);
  }
  const basePort = Number(values["base-port"]);
  return { seed, basePort, faultMillis: Number(seconds) * 1_000, names: names.length > 0 ? names : allNames };
}

/**
 * @param {Recorder} recorder
 * @param {Scenario} runScenario
 * @param {Recorder} [previous] The recorder of the previous scenario, whose documents must not change.
 */
async function recordScenario(recorder, runScenario, previous) {
  await Promise.all(SITES.map((site) => recorder.startClients(site)));
  await sleep(STEP_MILLIS);
  await runScenario(recorder);
  await sleep(STEP_MILLIS);
  await recorder.recordFinalState();
  if (previous) {
    const changed = findChangedDocuments(previous.history.documents, await previous.readDocuments());
    recorder.recordProbe("P1: the previous scenario's documents are unchanged", /^\[\]$/, JSON.stringify(changed));
  }
}

/**
 * Prints the scenario's result, saves a history that has violations, and returns their count.
 * @param {string} name
 * @param {Recorder} recorder
 */
async function reportScenario(name, { history, cluster }) {
  const violations = checkHistory(history);
  const counts = Object.entries({ ...history, violations }).flatMap(([field, items]) =>
    Array.isArray(items) ? `${items.length} ${field}` : [],
  );
  console.log(
    `${name}: ${counts.join(", ")}; load average ${loadavg()[0].toFixed(0)} on ${availableParallelism()} CPUs`,
  );
  violations.slice(0, MAX_PRINTED_VIOLATIONS).forEach((violation) => console.log(JSON.stringify(violation)));
  if (violations.length > 0) {
    await writeFile(join(cluster.directory, `${name}.history.json`), JSON.stringify({ ...history, violations }));
  }
  return violations.length;
}

/**
 * @param {LocalCluster | Deployment} cluster
 * @param {[string, Scenario][]} scenarios
 */
async function runScenarios(cluster, scenarios) {
  await cluster.start(options.basePort);
  let violationCount = 0;
  let previous;
  for (const [name, runScenario] of scenarios) {
    const recorder = new Recorder(cluster, `${name}.`, options.seed);
    await recordScenario(recorder, runScenario, previous);
    violationCount += await reportScenario(name, recorder);
    previous = recorder;
  }
  return violationCount;
}

/**
 * Keeps the cluster's directory only after a violation or an error.
 * @param {typeof LocalCluster | typeof Deployment} ClusterType
 * @param {Record<string, Scenario>} scenarios
 */
async function auditCluster(ClusterType, scenarios) {
  const selected = Object.entries(scenarios).filter(([name]) => options.names.includes(name));
  if (selected.length === 0) {
    return;
  }
  const cluster = new ClusterType(await mkdtemp(join(tmpdir(), "twinsite-audit-")));
  console.error(`Logs, and histories with violations, are in ${cluster.directory}`);
  const violationCount = await Promise.race([runScenarios(cluster, selected), interruption]).finally(() =>
    cluster.stop(),
  );
  if (violationCount === 0) {
    await rm(cluster.directory, { recursive: true });
  } else {
    process.exitCode = 1;
  }
}

const options = parseOptions();
const interruption = new Promise((_, reject) => {
  ["SIGINT", "SIGTERM"].forEach((signal) => process.once(signal, () => reject(new Error(`received ${signal}`))));
});
await auditCluster(LocalCluster, LOCAL_SCENARIOS);
await auditCluster(Deployment, DEPLOYMENT_SCENARIOS);
