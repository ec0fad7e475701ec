package io.twinsite.raft;

import io.twinsite.raft.Message.Admission;
import io.twinsite.raft.Message.Append;
import io.twinsite.raft.Message.AppendAccepted;
import io.twinsite.raft.Message.AppendRejected;
import io.twinsite.raft.Message.Commit;
import io.twinsite.raft.Message.LeaderQuery;
import io.twinsite.raft.Message.ReadConfirmed;
import io.twinsite.raft.Message.ReadProbe;
import io.twinsite.raft.Message.SnapshotChunk;
import io.twinsite.raft.Message.SnapshotOffer;
import org.jspecify.annotations.Nullable;

/** Handles the leader's messages on a follower or learner. Needs no timer while the link to the leader is intact. */
final class Follower {
    private static final long NEVER = Long.MAX_VALUE;

    final SnapshotReceiver snapshots;
    private final Replica replica;
    private final RaftContext shard;
    private final GroupLog log;
    private final Recovery readmission;
    private @Nullable Peer leader;

    /** The log equals the current leader's up to here. The leader's own record of that may be stale. */
    private long matchIndex;

    private boolean isAcknowledgementDue;
    private long nextQueryMillis = NEVER;
    private long nextRepairRequestMillis;

    Follower(Replica replica, Recovery readmission) {
        this.replica = replica;
        this.shard = replica.shard;
        this.log = replica.log;
        this.readmission = readmission;
        this.snapshots = new SnapshotReceiver(replica, this::queryLeader);
    }

    int getLeaderId() {
        return leader == null ? 0 : leader.nodeId;
    }

    void stopFollowing() {
        leader = null;
        matchIndex = 0;
        isAcknowledgementDue = false;
        shard.host.onLeaderChanged(replica.groupId, 0, replica.getTerm());
    }

    /** Asks the leader for its state from the next tick on, until an append matches the local log. */
    void queryLeader() {
        nextQueryMillis = 0;
        shard.dirtyGroups.add(replica.groupId);
    }

    void receive(Peer sender, Message.FromLeader message) {
        if (leader == null) {
            leader = sender;
            queryLeader();
            shard.host.onLeaderChanged(replica.groupId, sender.nodeId, replica.getTerm());
        }
        switch (message) {
            case Append append -> onAppend(sender, append);
            case Commit(long commitIndex) -> onCommit(commitIndex);
            case ReadProbe(long round) -> {
                if (!readmission.isRecovering()) {
                    replica.send(sender, new ReadConfirmed(round));
                }
            }
            case Admission(long barrierIndex) -> {
                if (readmission.isRecovering() && matchIndex >= barrierIndex) {
                    readmission.trustDisk();
                    isAcknowledgementDue = true;
                }
            }
            case SnapshotOffer offer -> onSnapshotOffer(sender, offer);
            case SnapshotChunk chunk -> snapshots.onChunk(sender, chunk);
        }
    }

    /** Runs the timers, and returns whether any is still set. */
    boolean tick() {
        boolean isImporting = snapshots.tick();
        if (leader != null && shard.getNowMillis() >= nextQueryMillis) {
            nextQueryMillis = shard.getNowMillis() + shard.settings.getRetryIntervalMillis();
            replica.send(leader, new LeaderQuery());
        }
        if (leader != null
                && replica.isDamaged()
                && !snapshots.isActive()
                && shard.getNowMillis() >= nextRepairRequestMillis) {
            nextRepairRequestMillis = shard.getNowMillis() + shard.settings.getRetryIntervalMillis();
            replica.send(leader, new Message.SnapshotRequest(replica.getMinSnapshotIndex()));
        }
        return isImporting || (leader != null && (nextQueryMillis != NEVER || replica.isDamaged()));
    }

    /** Acknowledges all appends of this turn with one message. */
    void flush() {
        if (isAcknowledgementDue && leader != null) {
            isAcknowledgementDue = false;
            replica.sendWhenDurable(leader, new AppendAccepted(matchIndex, readmission.isRecovering()));
        }
    }

    private void onAppend(Peer sender, Append append) {
        snapshots.abortImport();
        LogPosition previous = append.previous();
        if (!log.hasEntry(previous)) {
            long hintIndex = Math.max(log.findPossibleMatch(previous), log.getBaseIndex());
            replica.send(sender, new AppendRejected(previous.index(), log.getPosition(hintIndex)));
            return;
        }
        if (append.commitIndex() > log.getLastIndex() && !append.entries().isEmpty()) {
            shard.loadPolicy.recordCatchUp(shard.getNowMillis());
        }
        long index = previous.index();
        for (LogEntry entry : append.entries()) {
            index++;
            if (!log.hasEntry(entry.term(), index)) {
                replica.appendEntry(index, entry);
            }
        }
        nextQueryMillis = NEVER;
        acknowledgeThrough(index);
        onCommit(append.commitIndex());
    }

    private void onCommit(long commitIndex) {
        replica.advanceCommitIndex(Math.min(commitIndex, matchIndex));
    }

    private void onSnapshotOffer(Peer sender, SnapshotOffer offer) {
        LogPosition position = offer.position();
        boolean isRepair = replica.isDamaged() && position.index() >= replica.getMinSnapshotIndex();
        if (log.hasEntry(position) && !isRepair) {
            replica.send(sender, new Message.SnapshotAborted(offer.snapshotId()));
            acknowledgeThrough(position.index());
        } else if (snapshots.onOffer(sender, offer)) {
            matchIndex = 0;
            isAcknowledgementDue = false;
        }
    }

    private void acknowledgeThrough(long index) {
        matchIndex = Math.max(matchIndex, index);
        isAcknowledgementDue = true;
    }
}
