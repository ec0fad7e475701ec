package io.twinsite.simulation.cluster;

import java.util.Collections;
import java.util.List;
import java.util.Set;

/** Fails a run in which a shard reads data that is not in the page cache. Each process starts with an empty one. */
final class BlockingReads {
    private static final String SIMULATION_PACKAGE = "io.twinsite.simulation.";
    private static final Set<String> TURN_METHODS = Set.of(
            "Shard.submitRequest",
            "Shard.submitBatch",
            "Shard.receiveFrame",
            "Shard.onWalSynced",
            "Shard.tick",
            "Shard.flush");
    private static final Set<String> BLOCKING_METHODS = Set.of(
            // Requests that were held for a handshake or a repair are not loaded again.
            "StaleReadGuard.releaseRequests",
            "DamageGuard.releaseWaiters",
            // A read proceeds after a load that met damage. ColdReadTest covers intact data.
            "BufferedShard.readResident",
            // docs/storage.md names the rest.
            "RecordRepairer.receiveFrame",
            "StateReconciliation.tryReconcileState",
            "BufferedRangeRepair.readIntactRange",
            "RecordRepair.inspectPosition",
            "ReplicaRecords.hasDamage",
            "SnapshotWriter.excludeIfDamaged",
            "BufferedPartition.clear",
            "BufferedMutationLog.replaceMutation",
            "Partition.onLeadershipAcquired",
            "LockManager.findCommittedRecord",
            "BodyDecoder.loadDictionary",
            "DisplacedVersions.isFromIncompletePeer",
            "DisplacedVersions.isKnownToPeer",
            "ConflictWriter.hasRecord",
            "ConflictWriter.completeRecord",
            "MissingBodies.findRow",
            "VerdictFloors.raiseFloor");

    private BlockingReads() {}

    /** Examines the stack of a read that has missed the page cache. Reads during a start or a check may block. */
    static void checkRead() {
        List<String> methods = StackWalker.getInstance()
                .walk(frames -> frames.dropWhile(frame -> frame.getClassName().startsWith(SIMULATION_PACKAGE))
                        .takeWhile(frame -> !frame.getClassName().startsWith(SIMULATION_PACKAGE))
                        .map(BlockingReads::formatMethod)
                        .toList());
        if (TURN_METHODS.contains(methods.getLast()) && Collections.disjoint(methods, BLOCKING_METHODS)) {
            throw new AssertionError("a shard waited for the disk: stack=" + methods);
        }
    }

    private static String formatMethod(StackWalker.StackFrame frame) {
        String className = frame.getClassName();
        return className.substring(className.lastIndexOf('.') + 1) + "." + frame.getMethodName();
    }
}
