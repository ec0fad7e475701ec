package io.twinsite.raft;

/**
 * Rebuilds a damaged state machine from the replica's own log, if that still begins with the first entry. It waits for
 * a snapshot first, which is the only remedy once the log is compacted.
 */
final class LocalRebuild {
    private static final long NEVER = Long.MAX_VALUE;

    private final Replica replica;
    private final SnapshotReceiver snapshots;
    private long startMillis = NEVER;

    LocalRebuild(Replica replica, SnapshotReceiver snapshots) {
        this.replica = replica;
        this.snapshots = snapshots;
    }

    void tick() {
        long nowMillis = replica.shard.getNowMillis();
        if (!isPossible()) {
            startMillis = NEVER;
        } else if (startMillis == NEVER) {
            startMillis = nowMillis + replica.shard.settings.getSettleTimeMillis();
        } else if (nowMillis >= startMillis) {
            startMillis = NEVER;
            replica.restartFromFirstEntry(this::isPossible);
        }
    }

    private boolean isPossible() {
        return replica.isDamaged()
                && !snapshots.isActive()
                && replica.getMinSnapshotIndex() == 0
                && replica.log.getDurableIndex() >= replica.getAppliedIndex();
    }
}
