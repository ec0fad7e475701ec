package io.twinsite.simulation.check;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.Key;
import io.twinsite.model.Limits;
import io.twinsite.model.Site;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.LockStatus;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.state.Table;
import io.twinsite.simulation.cluster.Branch;
import io.twinsite.simulation.cluster.Disaster;
import io.twinsite.simulation.cluster.GroupId;
import io.twinsite.simulation.cluster.Replica;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedNode;
import io.twinsite.simulation.workload.Operation;
import io.twinsite.storage.DamagedPartitionException;
import io.twinsite.storage.PartitionStorage;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * P4: each queued write leaves its queue within 10 s after the end of the lock that was in force on its arrival, or after
 * its arrival if there was none. No lock outlasts its duration by that much. Time without a quorum does not count.
 * A lock that is granted after the arrival counts as in force only if it was requested before the write's entry committed.
 */
final class LockDeadline implements Invariant {
    private static final Duration MAX_DELAY = Duration.ofSeconds(10);

    private final SimulatedCluster cluster;
    private final CommitHistory history;
    private final Map<GroupId, Map<Key, Long>> lockTimeoutsByGroup = new HashMap<>();
    private final Map<GroupId, Map<QueueEntry, EntryTimeout>> entryTimeoutsByGroup = new HashMap<>();
    private final Map<DocumentId, IdentityHashMap<Request, LockAttempt>> pendingLocksByDocument = new HashMap<>();

    private final Map<GroupId, Branch> branchesByGroup = new HashMap<>();

    /** Positions restart with each queue, so the value is part of an entry's identity. */
    private record QueueEntry(Key key, long position, int valueHash) {}

    private static final class LockAttempt {
        boolean isRefused;
    }

    private static final class EntryTimeout {
        /** The lock requests that were pending when the entry committed. */
        final List<LockAttempt> precedingLocks;

        long remainingNanos = Long.MAX_VALUE;

        /** Counts from the end of the first lock observed with the entry, which only a preceding request can justify. */
        long remainingNanosAfterFirstLock = Long.MAX_VALUE;

        boolean hasObservedLock;

        EntryTimeout(List<LockAttempt> precedingLocks) {
            this.precedingLocks = precedingLocks;
        }

        void subtractTime(long elapsedNanos) {
            remainingNanos -= elapsedNanos;
            remainingNanosAfterFirstLock -= elapsedNanos;
        }

        /** A release shortens both timeouts, and a later lock extends neither. */
        void recordStatus(LockStatus status) {
            long limitNanos = MAX_DELAY.plusMillis(status.remainingMillis()).toNanos();
            remainingNanos = Math.min(remainingNanos, limitNanos);
            hasObservedLock |= status.locked();
            if (hasObservedLock) {
                remainingNanosAfterFirstLock = Math.min(remainingNanosAfterFirstLock, limitNanos);
            }
        }

        boolean isExpired() {
            boolean isBehindLock = hasObservedLock && precedingLocks.stream().anyMatch(lock -> !lock.isRefused);
            return (isBehindLock ? remainingNanosAfterFirstLock : remainingNanos) < 0;
        }
    }

    LockDeadline(SimulatedCluster cluster, CommitHistory history) {
        this.cluster = cluster;
        this.history = history;
    }

    @Override
    public void onRequestSent(Site site, Request request) {
        if (request instanceof Request.Lock) {
            recordCommittedEntries(site, request.key());
            getPendingLocks(site, request.key()).put(request, new LockAttempt());
        }
    }

    @Override
    public void onOperationCompleted(Operation operation) {
        if (operation.request() instanceof Request.Lock lock) {
            var pendingLocks = getPendingLocks(operation.site(), lock.key());
            var attempt = Objects.requireNonNull(pendingLocks.get(lock));
            attempt.isRefused = !(operation.response() instanceof Response.LockGranted)
                    && !operation.hasErrorCode(ErrorCode.AMBIGUOUS);
            if (!attempt.isRefused) {
                recordCommittedEntries(operation.site(), lock.key());
                // After a disaster, the document may have a longer lock from an earlier time.
                long durationMillis =
                        history.isIntact(operation.site(), lock.key()) ? lock.durationMillis() : Limits.MAX_LOCK_MILLIS;
                getLockTimeouts(cluster.getGroup(operation.site(), lock.key()))
                        .merge(lock.key(), MAX_DELAY.plusMillis(durationMillis).toNanos(), Math::max);
            }
            pendingLocks.remove(lock);
        }
    }

    @Override
    public void onTimeElapsed(long elapsedNanos) {
        for (GroupId group : cluster.getGroups()) {
            cluster.findLeader(group)
                    .filter(LockDeadline::hasQuorum)
                    .ifPresent(leader -> checkDeadlines(leader, elapsedNanos));
        }
    }

    /** Locks and queues of an earlier time can return, so their timeouts start again. */
    void recordDisaster(Disaster disaster) {
        disaster.groups().forEach(this::resetTimeouts);
    }

    private void resetTimeouts(GroupId group) {
        getLockTimeouts(group).clear();
        getEntryTimeouts(group).clear();
    }

    /** A leader stays in office while the voter that it needs receives a snapshot, but cannot commit. */
    private static boolean hasQuorum(Replica leader) {
        var status = leader.getRaftStatus();
        return Quorums.isQuorum(
                status.membership(),
                node -> node == leader.node().getId().number()
                        || status.followers().stream()
                                .anyMatch(follower -> follower.nodeId() == node
                                        && follower.isReachable()
                                        && !follower.isRecovering()
                                        && !follower.isReceivingSnapshot()));
    }

    private Map<Key, Long> getLockTimeouts(GroupId group) {
        return lockTimeoutsByGroup.computeIfAbsent(group, _ -> new LinkedHashMap<>());
    }

    private Map<QueueEntry, EntryTimeout> getEntryTimeouts(GroupId group) {
        return entryTimeoutsByGroup.computeIfAbsent(group, _ -> new LinkedHashMap<>());
    }

    private IdentityHashMap<Request, LockAttempt> getPendingLocks(Site site, Key key) {
        return pendingLocksByDocument.computeIfAbsent(new DocumentId(site, key), _ -> new IdentityHashMap<>());
    }

    private void checkDeadlines(Replica leader, long elapsedNanos) {
        Branch previousBranch = branchesByGroup.put(leader.group(), leader.getBranch());
        if (!history.isIntact(leader.group()) && !leader.getBranch().equals(previousBranch)) {
            resetTimeouts(leader.group());
        }
        getLockTimeouts(leader.group()).replaceAll((_, timeoutNanos) -> timeoutNanos - elapsedNanos);
        getEntryTimeouts(leader.group()).forEach((entry, timeout) -> {
            if (!isLostByDisaster(leader, entry.key())) {
                timeout.subtractTime(elapsedNanos);
            }
        });
        checkLocks(leader);
        checkQueueEntries(leader);
    }

    private void checkLocks(Replica leader) {
        getLockTimeouts(leader.group()).entrySet().removeIf(timeout -> {
            var id = new DocumentId(leader.group().site(), timeout.getKey());
            boolean isDue = timeout.getValue() < 0
                    && getPendingLocks(id.site(), id.key()).isEmpty();
            if (isDue) {
                var status = leader.getQueries().getLockStatus(id.key());
                Violation.checkThat(!status.locked(), "P4: a lock outlasted the deadline", id, status);
            }
            return isDue;
        });
    }

    private void checkQueueEntries(Replica leader) {
        var timeouts = getEntryTimeouts(leader.group());
        try {
            var entries = listQueueEntries(leader, new byte[0], null);
            timeouts.keySet().retainAll(new HashSet<>(entries));
            recordEntries(leader, entries);
        } catch (DamagedPartitionException _) {
            // The timeouts of the known entries keep running, and each is read on its own when it expires.
            cluster.getScheduler().addCoverage("lock.damaged_reads", 1);
        }
        timeouts.forEach((entry, timeout) -> {
            if (timeout.isExpired() && isQueued(leader, entry)) {
                throw new Violation(
                        "P4: a queued write outlasted its deadline",
                        leader,
                        entry,
                        leader.getQueries().getLockStatus(entry.key()));
            }
        });
    }

    /**
     * A write cannot be resolved against a version that no replica of the site can read, so its timeout pauses while the
     * leader reports that loss to the operator.
     */
    private boolean isLostByDisaster(Replica leader, Key key) {
        return !history.isIntact(leader.group())
                && cluster.getNodes(leader.group().site()).stream().anyMatch(SimulatedNode::hadDamage)
                && leader.getShard().getRecordRepairer().getStatus().lostDocuments().stream()
                        .anyMatch(lost -> Objects.equals(key, lost.key()))
                && cluster.isMetadataLost(leader.group(), key);
    }

    /** Orders the entries of {@code key} relative to a lock request, also between polls and without a leader. */
    private void recordCommittedEntries(Site site, Key key) {
        GroupId group = cluster.getGroup(site, key);
        try {
            cluster.listReplicas(group).stream()
                    .filter(replica ->
                            history.isIntact(group) || replica.partition().isLeader())
                    .max(Comparator.comparingLong(replica -> getStorage(replica).getAppliedIndex()))
                    .ifPresent(replica -> recordEntries(
                            replica,
                            listQueueEntries(replica, encodeRowKey(key, 0), encodeRowKey(key, Long.MAX_VALUE))));
        } catch (DamagedPartitionException _) {
            cluster.getScheduler().addCoverage("lock.damaged_reads", 1);
        }
    }

    private void recordEntries(Replica replica, List<QueueEntry> entries) {
        var timeouts = getEntryTimeouts(replica.group());
        var statuses = new HashMap<Key, LockStatus>();
        for (QueueEntry entry : entries) {
            timeouts.computeIfAbsent(
                            entry,
                            _ -> new EntryTimeout(
                                    List.copyOf(getPendingLocks(replica.group().site(), entry.key())
                                            .values())))
                    .recordStatus(statuses.computeIfAbsent(entry.key(), replica.getQueries()::getLockStatus));
        }
    }

    private static boolean isQueued(Replica replica, QueueEntry entry) {
        return listQueueEntries(
                        replica,
                        encodeRowKey(entry.key(), entry.position()),
                        encodeRowKey(entry.key(), entry.position() + 1))
                .contains(entry);
    }

    private static List<QueueEntry> listQueueEntries(Replica replica, byte[] fromKey, byte @Nullable [] toKey) {
        if (replica.getQueries().getStatus().deferredCount() == 0) {
            return List.of();
        }
        return getStorage(replica)
                .getTable(Table.QUEUES.getId())
                .scanRecords(fromKey, toKey, Integer.MAX_VALUE, Integer.MAX_VALUE)
                .stream()
                .map(row -> {
                    var reader = new ByteReader(row.key());
                    return new QueueEntry(Key.readFrom(reader), reader.readLong(), Arrays.hashCode(row.value()));
                })
                .toList();
    }

    private static byte[] encodeRowKey(Key key, long position) {
        var writer = new ByteWriter();
        key.writeTo(writer);
        writer.writeLong(position);
        return writer.toByteArray();
    }

    private static PartitionStorage getStorage(Replica replica) {
        return replica.getShard()
                .getStoreContext()
                .getStorage()
                .getPartition(replica.group().partition());
    }
}
