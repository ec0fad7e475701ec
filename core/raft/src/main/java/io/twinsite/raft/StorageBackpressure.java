package io.twinsite.raft;

/** Selects the leader's messages that a follower ignores while its host cannot store more. They count as lost. */
final class StorageBackpressure {
    private StorageBackpressure() {}

    static boolean mustIgnoreMessage(RaftGroup group, Peer sender, Envelope envelope) {
        Replica replica = group.replica;
        // The first message of a leader always passes, so that the follower knows it and confirms its reads.
        if (group.getLeaderId() != sender.nodeId || envelope.term() != replica.getTerm()) {
            return false;
        }
        return switch (envelope.message()) {
            case Message.Append append -> mustIgnoreAppend(replica, append);
            case Message.SnapshotOffer _ -> !replica.shard.host.canImportSnapshot(replica.groupId);
            default -> false;
        };
    }

    private static boolean mustIgnoreAppend(Replica replica, Message.Append append) {
        if (replica.shard.host.canStoreEntries(replica.groupId, append.commitIndex() > replica.log.getLastIndex())) {
            return false;
        }
        // A rejection would make the leader send the missing entries again at once.
        return !replica.log.hasEntry(append.previous())
                || append.entries().stream().anyMatch(entry -> entry.type() == LogEntry.COMMAND);
    }
}
