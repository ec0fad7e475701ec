import { PARTITION_COUNT } from "../history.js";
import { Cluster, HEAP_MEBIBYTES, JVM_OPTION, TUNING } from "./cluster.js";

/** A cluster made by `twinsite up`, which has the link emulator and accepts the fault commands. */
export class LocalCluster extends Cluster {
  /** @param {number} basePort */
  async start(basePort) {
    const tuning = Object.entries(TUNING).map(([key, value]) => `--set ${key}=${value}`);
    const options = `--partitions ${PARTITION_COUNT} --heap ${HEAP_MEBIBYTES}MiB --jvm-option=${JVM_OPTION}`;
    await this.runCommand(`up --detach --base-port ${basePort} ${options} ${tuning.join(" ")}`);
  }

  async stop() {
    await this.runCommand("down");
  }
}
