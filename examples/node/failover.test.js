// Kills a node of the local cluster that TWINSITE_CLUSTER_FILE describes. NodeSdkFailoverIT runs it.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { dirname } from "node:path";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { promisify } from "node:util";
import { connectToSite } from "./site.js";

const KEY_COUNT = 128;
const TIMEOUT_MILLIS = 10_000;
// Any connection that the SDK happens to open releases the held calls, so one crash does not always show the stall.
const CRASH_COUNT = 10;

const clusterFile = process.env.TWINSITE_CLUSTER_FILE ?? "cluster.json";

/** @param {string[]} words */
function runTwinsite(...words) {
  return promisify(execFile)("../../bin/twinsite", ["--directory", dirname(clusterFile), ...words]);
}

/** @param {string} action */
function controlSurvivors(action) {
  return Promise.all(["east-1", "east-3"].map((name) => runTwinsite("node", action, name)));
}

test("answers the calls that start between a crash and the failover", async (context) => {
  const { cluster, collection } = await connectToSite(clusterFile, "east");
  context.after(() => cluster.close());
  const readKeys = () =>
    Promise.allSettled(
      Array.from({ length: KEY_COUNT }, (_, index) => collection.exists(`key-${index}`, { timeout: TIMEOUT_MILLIS })),
    );

  const errorNames = new Set();
  for (let crashIndex = 0; crashIndex < CRASH_COUNT; crashIndex++) {
    await readKeys();
    // The pause delays the failover until the calls have started.
    await controlSurvivors("pause");
    await runTwinsite("node", "kill", "east-2");
    const results = readKeys();
    await controlSurvivors("resume");

    const errors = (await results).flatMap((result) => (result.status === "rejected" ? [result.reason.name] : []));
    const timeouts = errors.filter((name) => name.endsWith("TimeoutError"));
    assert.equal(timeouts.length, 0, `failed calls after the failover: ${timeouts[0]}, crash_index=${crashIndex}`);
    errors.forEach((name) => errorNames.add(name));
    await runTwinsite("node", "start", "east-2");
    await setTimeout(5000);
  }
  assert.deepEqual([...errorNames], []);
});
