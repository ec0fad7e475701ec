package io.twinsite.simulation.check;

import io.twinsite.model.ByteReader;
import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.LockStatus;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.state.Table;
import io.twinsite.simulation.cluster.GroupId;
import io.twinsite.simulation.cluster.Replica;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.workload.Operation;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * P4: each queued write leaves its queue within 10 s after the end of the lock that was in force on its arrival, or after
 * its arrival if there was none. No lock outlasts its duration by that much. Time without a quorum does not count.
 */
final class LockDeadline implements Invariant {
    private static final Duration MAX_DELAY = Duration.ofSeconds(10);

    private final SimulatedCluster cluster;
    private final CommitHistory history;
    private final Map<GroupId, Map<Key, Long>> lockTimeoutsByGroup = new HashMap<>();
    private final Map<GroupId, Map<QueueEntry, Long>> entryTimeoutsByGroup = new HashMap<>();
    private final Map<DocumentId, Integer> pendingLockCounts = new HashMap<>();

    /** The entries that arrived behind a lock request, whose lock counts as in force on their arrival. */
    private final Set<QueueEntry> entriesBehindLockRequest = new HashSet<>();

    /** Positions restart with each queue, so the value is part of an entry's identity. */
    private record QueueEntry(Key key, long position, int valueHash) {}

    LockDeadline(SimulatedCluster cluster, CommitHistory history) {
        this.cluster = cluster;
        this.history = history;
    }

    @Override
    public void onRequestSent(Site site, Request request) {
        if (request instanceof Request.Lock) {
            pendingLockCounts.merge(new DocumentId(site, request.key()), 1, Integer::sum);
        }
    }

    @Override
    public void onOperationCompleted(Operation operation) {
        if (operation.request() instanceof Request.Lock lock) {
            pendingLockCounts.merge(new DocumentId(operation.site(), lock.key()), -1, Integer::sum);
            if (operation.response() instanceof Response.LockGranted || operation.hasErrorCode(ErrorCode.AMBIGUOUS)) {
                getLockTimeouts(cluster.getGroup(operation.site(), lock.key()))
                        .merge(
                                lock.key(),
                                MAX_DELAY.plusMillis(lock.durationMillis()).toNanos(),
                                Math::max);
            }
        }
    }

    @Override
    public void onTimeElapsed(long elapsedNanos) {
        for (GroupId group : cluster.getGroups()) {
            if (history.isIntact(group)) {
                cluster.findLeader(group)
                        .filter(LockDeadline::hasQuorum)
                        .ifPresent(leader -> checkDeadlines(leader, elapsedNanos));
            }
        }
    }

    /** A leader stays in office while the voter that it needs receives a snapshot, but cannot commit. */
    private static boolean hasQuorum(Replica leader) {
        var status = leader.getRaftStatus();
        long availableCount = status.followers().stream()
                .filter(follower -> status.membership().isVoter(follower.nodeId()))
                .filter(follower ->
                        follower.isReachable() && !follower.isRecovering() && !follower.isReceivingSnapshot())
                .count();
        return 1 + availableCount >= status.membership().getQuorumSize();
    }

    private Map<Key, Long> getLockTimeouts(GroupId group) {
        return lockTimeoutsByGroup.computeIfAbsent(group, _ -> new LinkedHashMap<>());
    }

    private void checkDeadlines(Replica leader, long elapsedNanos) {
        getLockTimeouts(leader.group()).replaceAll((_, timeoutNanos) -> timeoutNanos - elapsedNanos);
        var entryTimeouts = entryTimeoutsByGroup.computeIfAbsent(leader.group(), _ -> new HashMap<>());
        entryTimeouts.replaceAll((_, timeoutNanos) -> timeoutNanos - elapsedNanos);
        // A checker's read must not be the one that detects damage.
        if (!leader.node().getDisks().engine().store().hasDamagedValue()) {
            checkLocks(leader);
            entryTimeoutsByGroup.put(leader.group(), checkQueueEntries(leader, entryTimeouts));
        }
    }

    private void checkLocks(Replica leader) {
        getLockTimeouts(leader.group()).entrySet().removeIf(timeout -> {
            var id = new DocumentId(leader.group().site(), timeout.getKey());
            boolean isDue = timeout.getValue() < 0 && pendingLockCounts.getOrDefault(id, 0) == 0;
            if (isDue) {
                var status = leader.getQueries().getLockStatus(id.key());
                Violation.checkThat(!status.locked(), "P4: a lock outlasted the deadline", id, status);
            }
            return isDue;
        });
    }

    /** Returns the remaining nanoseconds of each entry that is queued now. */
    private Map<QueueEntry, Long> checkQueueEntries(Replica leader, Map<QueueEntry, Long> previousTimeouts) {
        var timeouts = new HashMap<QueueEntry, Long>();
        var statuses = new HashMap<Key, LockStatus>();
        for (QueueEntry entry : listQueueEntries(leader)) {
            var status = statuses.computeIfAbsent(entry.key(), leader.getQueries()::getLockStatus);
            var id = new DocumentId(leader.group().site(), entry.key());
            if (status.locked() && entriesBehindLockRequest.remove(entry)) {
                previousTimeouts.remove(entry);
            } else if (!status.locked()
                    && !previousTimeouts.containsKey(entry)
                    && pendingLockCounts.getOrDefault(id, 0) > 0) {
                entriesBehindLockRequest.add(entry);
            }
            // A release shortens the timeout, and a later lock cannot extend it.
            long timeoutNanos = Math.min(
                    previousTimeouts.getOrDefault(entry, Long.MAX_VALUE),
                    MAX_DELAY.plusMillis(status.remainingMillis()).toNanos());
            Violation.checkThat(timeoutNanos >= 0, "P4: a queued write outlasted its deadline", leader, entry, status);
            timeouts.put(entry, timeoutNanos);
        }
        return timeouts;
    }

    private static List<QueueEntry> listQueueEntries(Replica leader) {
        if (leader.getQueries().getStatus().deferredCount() == 0) {
            return List.of();
        }
        var storage = leader.getShard()
                .getStoreContext()
                .getStorage()
                .getPartition(leader.group().partition());
        return storage
                .getTable(Table.QUEUES.getId())
                .scanRecords(new byte[0], null, Integer.MAX_VALUE, Integer.MAX_VALUE)
                .stream()
                .map(row -> {
                    var reader = new ByteReader(row.key());
                    return new QueueEntry(Key.readFrom(reader), reader.readLong(), Arrays.hashCode(row.value()));
                })
                .toList();
    }
}
