package io.twinsite.audit.run;

import io.twinsite.audit.client.LocalCluster;
import io.twinsite.audit.history.Site;
import java.util.List;
import java.util.SplittableRandom;

/** Faults between the sites. Each one is undone before the method returns. */
record LinkFaults(LocalCluster cluster, Recorder recorder, SplittableRandom random) {
    private static final int MAX_FAULT_MILLIS = 12_000;
    /** Longer than a write may take, so that a write that waits for the link is detected. */
    private static final int LONG_CUT_MILLIS = 12_000;

    void injectLongCut() {
        injectFault("link cut", LONG_CUT_MILLIS, "link heal");
    }

    void injectRandomFault() {
        Tasks.sleepMillis(random.nextInt(MAX_FAULT_MILLIS));
        String site = (random.nextBoolean() ? Site.EAST : Site.WEST).getName();
        int millis = random.nextInt(MAX_FAULT_MILLIS);
        switch (random.nextInt(6)) {
            case 0 -> injectFault("link cut", millis, "link heal");
            case 1, 2 -> injectFault("link cut --from " + site, millis, "link heal");
            case 3, 4 -> injectFault("link set --bandwidth 1Mbit", 2 * millis, "link set --bandwidth 10Gbit");
            default -> // The command fails for partitions without a leader, and still rewinds the others.
                recorder.logEvent("replication rewind: exit status "
                        + cluster.runCommand(List.of("replication", "rewind")).exitStatus());
        }
    }

    private void injectFault(String command, int millis, String undoCommand) {
        recorder.logEvent(command);
        cluster.requireCommand(command.split(" "));
        Tasks.sleepMillis(millis);
        cluster.requireCommand(undoCommand.split(" "));
        recorder.logEvent(undoCommand);
    }
}
