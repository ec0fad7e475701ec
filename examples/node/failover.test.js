// Kills a node of the local cluster that TWINSITE_CLUSTER_FILE describes. NodeSdkFailoverIT runs it.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { dirname } from "node:path";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { connectToSite } from "./site.js";

const KEY_COUNT = 128;
const TIMEOUT_MILLIS = 15_000;
const SURVIVORS = ["east-1", "east-3"];

const clusterFile = process.env.TWINSITE_CLUSTER_FILE ?? "cluster.json";

/**
 * @param {string} action
 * @param {string} name
 */
function controlNode(action, name) {
  execFileSync("../../bin/twinsite", ["--directory", dirname(clusterFile), "node", action, name]);
}

test("answers the calls that start between a crash and the failover", async (context) => {
  const { cluster, collection } = await connectToSite(clusterFile, "east");
  context.after(() => cluster.close());
  const readKeys = () =>
    Promise.allSettled(
      Array.from({ length: KEY_COUNT }, (_, index) => collection.exists(`key-${index}`, { timeout: TIMEOUT_MILLIS })),
    );
  await readKeys();

  // The pause delays the failover until the calls have started.
  SURVIVORS.forEach((name) => controlNode("pause", name));
  controlNode("kill", "east-2");
  const results = readKeys();
  await setTimeout(500);
  SURVIVORS.forEach((name) => controlNode("resume", name));

  const errors = (await results).flatMap((result) => (result.status === "rejected" ? [result.reason.name] : []));
  assert.equal(errors.length, 0, `failed calls after the failover: ${[...new Set(errors)]}`);
});
