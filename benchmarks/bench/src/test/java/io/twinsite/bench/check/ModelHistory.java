package io.twinsite.bench.check;

import static io.twinsite.model.Site.EAST;
import static io.twinsite.model.Site.WEST;

import io.twinsite.bench.history.Operation;
import io.twinsite.bench.history.OperationType;
import io.twinsite.bench.history.Outcome;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;

/** Builds the history of one key on a model of two correct sites. A test then damages it. */
final class ModelHistory {

    private static final class SiteState {
        final Deque<Operation> inbox = new ArrayDeque<>();
        Version version = Version.NONE;
        VersionVector vector = VersionVector.EMPTY;
        long cas;
        long bodyId = Operation.NO_BODY;
    }

    final List<Operation> operations = new ArrayList<>();
    private final Map<Site, SiteState> sites = Map.of(EAST, new SiteState(), WEST, new SiteState());
    private final int keyIndex;
    private long nowNanos;
    private long lastBodyId;
    private long purgeFloor;

    ModelHistory(int keyIndex) {
        this.keyIndex = keyIndex;
    }

    Operation upsertDocument(Site site, long clock) {
        return writeDocument(site, OperationType.UPSERT, clock, Outcome.SUCCEEDED);
    }

    /** Applies a write, and records it with {@code outcome}. Returns it as if it had been acknowledged. */
    Operation writeDocument(Site site, OperationType type, long clock, Outcome outcome) {
        SiteState state = sites.get(site);
        Version replaced = state.version;
        var version = new Version(Math.max(clock, Math.max(purgeFloor, replaced.timestamp()) + 1), site);
        storeVersion(state, version, type == OperationType.DELETE ? Operation.NO_BODY : ++lastBodyId);
        Operation write =
                createOperation(site, type, Outcome.SUCCEEDED, state.vector, state.cas, state.bodyId, replaced);
        sites.get(site.getPeer()).inbox.add(write);
        operations.add(
                outcome == Outcome.SUCCEEDED
                        ? write
                        : createOperation(site, type, outcome, VersionVector.EMPTY, 0, state.bodyId, replaced));
        return write;
    }

    /** Records an upsert that has no effect, and returns its body ID. */
    long recordIneffectiveWrite(Site site, Outcome outcome) {
        operations.add(createOperation(
                site, OperationType.UPSERT, outcome, VersionVector.EMPTY, 0, ++lastBodyId, Version.NONE));
        return lastBodyId;
    }

    void recordFailure(Site site, OperationType type, Outcome outcome, long expectedCas) {
        operations.add(createOperation(
                site, type, outcome, VersionVector.EMPTY, expectedCas, Operation.NO_BODY, Version.NONE));
    }

    /** Records the correct response to a write under {@code expectedCas}, if that is a failure. */
    void testCondition(Site site, long expectedCas) {
        SiteState state = sites.get(site);
        if (state.bodyId == Operation.NO_BODY) {
            recordFailure(site, OperationType.REPLACE, Outcome.NOT_FOUND, 0);
        } else if (state.cas != expectedCas) {
            recordFailure(site, OperationType.REPLACE, Outcome.CAS_MISMATCH, expectedCas);
        }
    }

    /** Returns the CAS in the latest successful response of {@code site}, or 0. */
    long findLastReturnedCas(Site site) {
        return operations.stream()
                .filter(operation -> operation.site() == site && operation.isSuccessful())
                .mapToLong(Operation::cas)
                .max()
                .orElse(0);
    }

    void readDocument(Site site, OperationType type) {
        SiteState state = sites.get(site);
        operations.add(
                createOperation(site, type, Outcome.SUCCEEDED, state.vector, state.cas, state.bodyId, Version.NONE));
    }

    void recordRead(Site site, VersionVector vector, long cas, long bodyId) {
        operations.add(createOperation(site, OperationType.READ, Outcome.SUCCEEDED, vector, cas, bodyId, Version.NONE));
    }

    void recordLock(Site site, VersionVector vector, long token, long bodyId) {
        operations.add(
                createOperation(site, OperationType.LOCK, Outcome.SUCCEEDED, vector, token, bodyId, Version.NONE));
    }

    /** Resolves the next replicated write at {@code site}, and returns whether there was one. */
    boolean deliverWrite(Site site) {
        SiteState state = sites.get(site);
        Operation write = state.inbox.poll();
        if (write != null && write.getVersion().isNewerThan(state.version)) {
            storeVersion(state, write.getVersion(), write.bodyId());
        } else if (write != null) {
            state.vector = state.vector.withVersion(write.getVersion());
            recordConflict(site, write.getVersion(), write.bodyId(), state.version);
        }
        return write != null;
    }

    /** Drains replication. If a tombstone results, removes it with its vector at both sites. */
    void purgeTombstones() {
        sites.forEach((site, state) -> {
            while (deliverWrite(site)) {
                nowNanos++;
            }
            if (state.bodyId == Operation.NO_BODY) {
                purgeFloor = Math.max(purgeFloor, state.version.timestamp());
                state.version = Version.NONE;
                state.vector = VersionVector.EMPTY;
            }
        });
    }

    void dropWrite(Site site) {
        sites.get(site).inbox.remove();
    }

    void recordConflict(Site lostAt, Version loser, long bodyId, Version winner) {
        operations.add(Operation.ofConflictRecord(keyIndex, lostAt, loser, bodyId, winner));
    }

    /** Drains replication and adds the final reads. */
    void convergeSites() {
        for (Site site : Site.values()) {
            while (deliverWrite(site)) {
                nowNanos++;
            }
            readDocument(site, OperationType.FINAL_READ);
        }
    }

    Operation createOperation(
            Site site,
            OperationType type,
            Outcome outcome,
            VersionVector vector,
            long cas,
            long bodyId,
            Version related) {
        nowNanos += 2;
        return new Operation(keyIndex, type, site, outcome, nowNanos - 1, nowNanos, vector, cas, bodyId, related);
    }

    private static void storeVersion(SiteState state, Version version, long bodyId) {
        state.version = version;
        state.vector = state.vector.withVersion(version);
        state.cas = Math.max(version.timestamp(), state.cas + 1);
        state.bodyId = bodyId;
    }
}
