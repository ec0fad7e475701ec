package io.twinsite.shard.repair;

import io.twinsite.model.MalformedDataException;
import io.twinsite.model.NodeClock;
import io.twinsite.raft.GroupStatus;
import io.twinsite.raft.MultiRaft;
import io.twinsite.raft.ReplicatedLog;
import io.twinsite.recovery.repair.DamagedState;
import io.twinsite.shard.peer.FrameKind;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.shard.peer.PeerShards;
import io.twinsite.storage.KeyRange;
import io.twinsite.storage.RangeCopy;
import io.twinsite.storage.RangeRepair;
import io.twinsite.storage.ShardStorage;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Completes a damaged replica's record tables and backlog from the intact ranges of the other replicas, which may be
 * damaged too. It acts only while the group has no leader to send a snapshot.
 */
public final class RangeRepairer {
    private static final long REPLY_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();
    private static final long ROUND_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

    private static final long MAX_RESUMPTION_DELAY_NANOS = Duration.ofMinutes(1).toNanos();

    private final NodeId self;
    private final NodeClock clock;
    private final ShardStorage storage;
    private final PeerShards peerShards;
    private final MultiRaft raft;
    private final Map<Integer, LocalReplica> replicasByPartition = new HashMap<>();
    private final Map<Integer, Search> searchesByPartition = new HashMap<>();
    private final Map<Integer, Resumption> resumptionsByPartition = new HashMap<>();

    private record LocalReplica(int partition, DamagedState state, ReplicatedLog log) {
        boolean isRepairable() {
            return state.getRepair().getResumableIndex() > 0
                    && !state.getRepair().isInconsistent();
        }
    }

    /**
     * Damage that is not a lost range returns after a resumption, and must leave time for a forced recovery. The delay
     * until the next resumption therefore doubles while damage recurs.
     */
    private record Resumption(long timeNanos, long nextDelayNanos) {}

    private record Query(NodeId peer, KeyRange range) {}

    /** Asks in rounds. A round asks every other member for every lost range, and ends early with a usable copy. */
    private static final class Search {
        final ArrayDeque<Query> queries = new ArrayDeque<>();
        long dueNanos;
        boolean hasDeferral;

        boolean isExhausted;

        /** The node that supplied the last copy, or 0. It is asked first, so that a stopped one causes few timeouts. */
        int lastSupplier;
    }

    public RangeRepairer(NodeId self, NodeClock clock, ShardStorage storage, PeerShards peerShards, MultiRaft raft) {
        this.self = self;
        this.clock = clock;
        this.storage = storage;
        this.peerShards = peerShards;
        this.raft = raft;
    }

    public void addReplica(int partition, DamagedState state, ReplicatedLog log) {
        replicasByPartition.put(partition, new LocalReplica(partition, state, log));
    }

    /** See {@link DamagedState#describeState}. */
    public GroupStatus.@Nullable RetainedState describeState(int partition) {
        LocalReplica replica = Objects.requireNonNull(replicasByPartition.get(partition));
        Search search = searchesByPartition.get(partition);
        return replica.state().describeState(replica.isRepairable() && (search == null || !search.isExhausted));
    }

    public void tick() {
        Set<Integer> damagedPartitions = storage.getDamagedPartitions().keySet();
        searchesByPartition.keySet().retainAll(damagedPartitions);
        for (int partition : damagedPartitions) {
            LocalReplica replica = replicasByPartition.get(partition);
            if (replica != null && replica.isRepairable() && raft.hasStableState(partition)) {
                Search search = searchesByPartition.computeIfAbsent(partition, _ -> createSearch());
                if (clock.getMonotonicNanos() >= search.dueNanos) {
                    continueSearch(replica, search);
                }
            }
        }
    }

    /** Handles the first {@code length} bytes. Throws {@link MalformedDataException} if they are no range message. */
    public void receiveFrame(NodeId sender, byte[] buffer, int length) {
        var message = RangeMessage.decode(buffer, length);
        LocalReplica replica = replicasByPartition.get(message.partition());
        if (replica == null || !raft.hasStableState(message.partition())) {
            return;
        }
        Search search = searchesByPartition.get(message.partition());
        if (!message.isReply()) {
            RangeCopy copy = null;
            try {
                copy = replica.state().getRepair().readCopy(message.range());
            } finally {
                // A read that meets new damage may succeed once the extent of that is known.
                sendMessage(replica, new Query(sender, message.range()), true, copy);
            }
        } else if (search != null && replica.isRepairable()) {
            handleReply(replica, search, sender, message);
        }
    }

    // The delay lets an intact replica win an election first.
    private Search createSearch() {
        var search = new Search();
        search.dueNanos = clock.getMonotonicNanos() + ROUND_INTERVAL_NANOS;
        return search;
    }

    private void continueSearch(LocalReplica replica, Search search) {
        if (!search.queries.isEmpty()) {
            NodeId silentNode = search.queries.element().peer();
            search.queries.removeIf(query -> query.peer().equals(silentNode));
            sendNextQuery(replica, search);
            return;
        }
        GroupStatus status = getGroupStatus(replica);
        if (status.leaderId() != 0) {
            search.dueNanos = clock.getMonotonicNanos() + ROUND_INTERVAL_NANOS;
            return;
        }
        List<KeyRange> lostRanges = replica.state().getRepair().pollLostRanges();
        if (lostRanges == null) {
            search.isExhausted = false;
        } else if (!lostRanges.isEmpty() || !tryResumeState(replica, search)) {
            search.hasDeferral = false;
            for (KeyRange range : lostRanges) {
                status.membership().getMembers().stream()
                        .filter(member -> member != self.number())
                        .sorted(Comparator.comparing(member -> member != search.lastSupplier))
                        .forEach(member -> search.queries.add(new Query(new NodeId(self.site(), member), range)));
            }
            sendNextQuery(replica, search);
        }
    }

    private boolean tryResumeState(LocalReplica replica, Search search) {
        long nowNanos = clock.getMonotonicNanos();
        Resumption previous = resumptionsByPartition.get(replica.partition());
        long nextDelayNanos = ROUND_INTERVAL_NANOS;
        if (previous != null && nowNanos - previous.timeNanos() < 2 * MAX_RESUMPTION_DELAY_NANOS) {
            if (search.lastSupplier == 0 && nowNanos - previous.timeNanos() < previous.nextDelayNanos()) {
                return false;
            }
            nextDelayNanos = Math.min(MAX_RESUMPTION_DELAY_NANOS, 2 * previous.nextDelayNanos());
        }
        resumptionsByPartition.put(replica.partition(), new Resumption(nowNanos, nextDelayNanos));
        searchesByPartition.remove(replica.partition());
        replica.state().resumeState();
        raft.resumeState(replica.partition());
        return true;
    }

    // A copy that arrives after its timeout is used too.
    private void handleReply(LocalReplica replica, Search search, NodeId sender, RangeMessage reply) {
        RangeRepair repair = replica.state().getRepair();
        RangeCopy copy = reply.copy();
        boolean isSameLog = reply.historyId() == getGroupStatus(replica).historyId()
                && reply.recoveryEpoch() == replica.log().getRecoveryEpoch();
        if (isSameLog && copy != null && replica.log().isDamaged() && repair.tryWriteCopy(copy)) {
            search.lastSupplier = sender.number();
            search.isExhausted = false;
            search.queries.clear();
            search.dueNanos = clock.getMonotonicNanos();
        } else if (new Query(sender, reply.range()).equals(search.queries.peek())) {
            search.hasDeferral |= isSameLog && copy == null;
            search.queries.remove();
            sendNextQuery(replica, search);
        }
    }

    private void sendNextQuery(LocalReplica replica, Search search) {
        Query query = search.queries.peek();
        search.dueNanos = clock.getMonotonicNanos() + (query == null ? ROUND_INTERVAL_NANOS : REPLY_TIMEOUT_NANOS);
        if (query == null) {
            search.isExhausted = !search.hasDeferral;
        } else {
            sendMessage(replica, query, false, null);
        }
    }

    private void sendMessage(LocalReplica replica, Query query, boolean isReply, @Nullable RangeCopy copy) {
        var message = new RangeMessage(
                replica.partition(),
                isReply,
                getGroupStatus(replica).historyId(),
                replica.log().getRecoveryEpoch(),
                query.range(),
                copy);
        peerShards.sendToPartition(query.peer(), replica.partition(), FrameKind.RANGE_REPAIR, message.encode());
    }

    private GroupStatus getGroupStatus(LocalReplica replica) {
        return Objects.requireNonNull(raft.getStatus(replica.partition()));
    }
}
