package io.twinsite.simulation.check;

import io.twinsite.model.Content;
import io.twinsite.model.Document;
import io.twinsite.model.Key;
import io.twinsite.model.Mutation;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.partition.api.Change;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.simulation.cluster.Replica;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedNode;
import io.twinsite.simulation.cluster.SimulatedWallClock;
import io.twinsite.simulation.workload.Operation;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Rule 11: each write stores the expiry time that it names, and its document ends then, neither earlier nor later. */
final class ExpiryTimes implements Invariant {
    private static final long MAX_ASSUMED_DOWNTIME_NANOS = TimeUnit.HOURS.toNanos(1);
    private static final long RESOLUTION_MILLIS = TimeUnit.SECONDS.toMillis(1);

    private final SimulatedCluster cluster;
    private final CommitHistory history;
    private final List<Operation> writes = new ArrayList<>();

    /** The sites at which a leader has lacked one of the sites' times. */
    private final Set<Site> unheardSites = EnumSet.noneOf(Site.class);

    ExpiryTimes(SimulatedCluster cluster, CommitHistory history) {
        this.cluster = cluster;
        this.history = history;
    }

    @Override
    public void onEntriesApplied(Replica replica) {
        if (replica.partition().isLeader()
                && replica.getShard().getStoreContext().getSiteTime().getPurgeNanos() == 0) {
            unheardSites.add(replica.group().site());
        }
    }

    @Override
    public void onOperationCompleted(Operation operation) {
        if (operation.request() instanceof Request.Write touch
                && operation.response() instanceof Response.Found found) {
            Violation.checkThat(
                    found.document().metadata().deleted()
                            || found.document().content().expiryMillis()
                                    == touch.expiry().millis(),
                    "rule 11: a getAndTouch returned a version that it did not touch",
                    operation);
            // The time may have passed, and applies only to later requests.
            return;
        }
        switch (operation.response()) {
            case Response.Found found
            when !found.locked() && found.queuedWriteCount() == 0 -> checkVisible(operation, found.document());
            case Response.LockGranted granted -> checkVisible(operation, granted.document());
            case Response.Written written when !written.imported() -> writes.add(operation);
            default -> {}
        }
    }

    @Override
    public void onQuiescence() {
        history.listDocumentIds().stream()
                .filter(id -> history.isIntactAtBothSites(id.key()))
                .forEach(this::checkExpirySteps);
        writes.stream()
                .filter(write -> history.isIntactAtBothSites(write.getKey()))
                .forEach(this::checkStoredTime);
        writes.clear();
    }

    private void checkVisible(Operation operation, Document document) {
        if (document.metadata().deleted() || !document.content().hasExpiry() || hadWrongClock()) {
            return;
        }
        Violation.checkThat(
                getEarliestReadingMillis(operation) < document.content().expiryMillis(),
                "rule 11: a request saw a document after its expiry",
                operation);
        cluster.getScheduler().addCoverage("expiry.checked_reads", 1);
    }

    private void checkExpirySteps(DocumentId id) {
        // Only an error of both sites' clocks may bring an expiry forward by more than the bound, or one at a node that
        // has
        // not heard the other site.
        long errorNanos = Stream.of(Site.values())
                .mapToLong(this::getMaxOffsetNanos)
                .min()
                .orElseThrow();
        for (Site site : unheardSites) {
            errorNanos = Math.max(errorNanos, Math.min(getMaxOffsetNanos(site), MAX_ASSUMED_DOWNTIME_NANOS));
        }
        long boundNanos = hadWrongClock()
                ? 2 * cluster.getSettings().store().clockSkewBound().toNanos()
                : 0;
        for (var state : history.getDocument(id.site(), id.key()).getStates()) {
            if (state.kind() == Change.Kind.EXPIRE) {
                long expiryMillis = getExpiryMillis(id.key(), state.version());
                Violation.checkThat(
                        expiryMillis != Content.NO_EXPIRY
                                && expiryMillis <= toTrueMillis(state.commitNanos() + errorNanos + boundNanos),
                        "rule 11: a document expired early",
                        id,
                        state,
                        expiryMillis);
            }
        }
    }

    private void checkStoredTime(Operation operation) {
        var expiry = ((Request.Write) operation.request()).expiry();
        var version = ((Response.Written) operation.response()).version();
        var document = history.getDocument(operation.site(), operation.getKey());
        var previous = document.getStates().get(document.findWriteIndex(version) - 1);
        long storedMillis = getExpiryMillis(operation.getKey(), version);
        boolean isExpected;
        if (expiry.preserving() && !previous.isDeleted()) {
            isExpected = storedMillis == getExpiryMillis(operation.getKey(), previous.version());
        } else if (expiry.relative()) {
            long startMillis = storedMillis - expiry.millis();
            isExpected = hadWrongClock()
                    || (startMillis >= getEarliestReadingMillis(operation)
                            && startMillis <= toTrueMillis(operation.endNanos()) + RESOLUTION_MILLIS);
        } else {
            isExpected = storedMillis == expiry.millis();
        }
        Violation.checkThat(isExpected, "rule 11: a write stored another expiry time", operation, storedMillis);
    }

    private long getExpiryMillis(Key key, Version version) {
        Mutation write = history.findStreamedWrite(key, version);
        if (write == null) {
            throw new Violation("P1: a stored version was never streamed", key, version);
        }
        return write.content().expiryMillis();
    }

    private long getEarliestReadingMillis(Operation operation) {
        return toTrueMillis(operation.startNanos()
                - cluster.getSettings().wallClockResolution().toNanos());
    }

    private boolean hadWrongClock() {
        return cluster.getNodes().stream().anyMatch(node -> node.getWallClock().getLastErrorNanos() > 0);
    }

    private long getMaxOffsetNanos(Site site) {
        return cluster.getNodes(site).stream()
                .map(SimulatedNode::getWallClock)
                .mapToLong(SimulatedWallClock::getMaxOffsetNanos)
                .max()
                .orElseThrow();
    }

    private static long toTrueMillis(long schedulerNanos) {
        return TimeUnit.NANOSECONDS.toMillis(SimulatedWallClock.toTrueWallNanos(schedulerNanos));
    }
}
