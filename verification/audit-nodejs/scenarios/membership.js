// The procedures of docs/membership.md, under which every promise must hold.
/** @import { Deployment } from "../cluster/deployment.js" */
/** @import { Recorder } from "../record/recorder.js" */
import { setTimeout as sleep } from "node:timers/promises";
import { listNodeNames } from "../cluster/cluster.js";
import { SITES } from "../history.js";
import { crashNodes, STEP_MILLIS } from "./faults.js";

/**
 * Replaces a node by a new one, admits it again, and then removes the new one while that is dead.
 * @param {Recorder} recorder
 */
export async function changeMembership(recorder) {
  const { cluster, random } = recorder;
  const site = random.pickItem(SITES);
  const [oldNode, otherNode] = random.shuffleItems(listNodeNames(site));
  const newNode = `${site}-4`;
  /** @param {string} command */
  const runStep = (command) => recorder.recordFault(command, site, () => cluster.runCommand(command));

  await runStep(`cluster add-node ${newNode}`);
  await runStep(`cluster drain ${oldNode}`);
  await recorder.recordFault(`remove ${oldNode} and kill ${otherNode}`, site, () =>
    Promise.all([
      cluster.runCommand(`cluster remove-node ${oldNode}`),
      sleep(STEP_MILLIS).then(() => crashNodes(cluster, [otherNode], () => sleep(STEP_MILLIS))),
    ]),
  );
  await runStep(`cluster add-node ${oldNode}`);
  await recorder.recordFault(`kill and remove ${newNode}`, site, async () => {
    await cluster.runNodeCommand("kill", [newNode]);
    await cluster.runCommand(`cluster remove-node ${newNode}`);
  });
}

/**
 * Issues new certificates, and restarts one site's nodes one at a time.
 * @param {Recorder} recorder
 * @param {Deployment} deployment
 */
export async function renewCertificates(recorder, deployment) {
  const site = recorder.random.pickItem(SITES);
  await deployment.generateConfiguration();
  for (const name of listNodeNames(site)) {
    await deployment.runCommand(`cluster ok-to-stop ${name} --wait 2m`);
    await recorder.recordFault(`restart ${name}`, site, async () => {
      await deployment.stopNode(name);
      await deployment.startNode(name);
    });
  }
}
