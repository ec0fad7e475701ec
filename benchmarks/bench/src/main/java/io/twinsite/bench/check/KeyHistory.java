package io.twinsite.bench.check;

import static io.twinsite.model.Site.EAST;

import io.twinsite.bench.history.Operation;
import io.twinsite.bench.history.OperationType;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;

/** The operations on one key, grouped for the checks. */
final class KeyHistory {
    /** At one site both vector entries only grow, so this is the order in which the states existed. */
    private static final Comparator<Operation> STATE_ORDER = Comparator.<Operation>comparingLong(
                    operation -> operation.vector().east())
            .thenComparingLong(operation -> operation.vector().west());

    /**
     * The operations at one site.
     *
     * @param observations the successful reads and writes, each of which reveals a state, in state order
     * @param failedWrites the writes that were not acknowledged
     * @param failedReads the reads and lock requests that returned no state
     */
    record SiteHistory(
            List<Operation> observations,
            List<Operation> failedWrites,
            List<Operation> failedReads,
            List<Operation> conflictRecords) {
        SiteHistory() {
            this(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        }
    }

    private final SiteHistory east = new SiteHistory();
    private final SiteHistory west = new SiteHistory();
    private final Supplier<String> keyName;
    private final Violations violations;

    KeyHistory(List<Operation> operations, Supplier<String> keyName, Violations violations) {
        this.keyName = keyName;
        this.violations = violations;
        for (Operation operation : operations) {
            SiteHistory site = getSite(operation.site());
            if (operation.type() == OperationType.CONFLICT_RECORD) {
                site.conflictRecords.add(operation);
            } else if (operation.isSuccessful()) {
                site.observations.add(
                        mayBePurged(operation, operations) ? restoreTombstone(operation, operations) : operation);
            } else if (operation.type().isWrite()) {
                site.failedWrites.add(operation);
            } else {
                site.failedReads.add(operation);
            }
        }
        east.observations.sort(STATE_ORDER);
        west.observations.sort(STATE_ORDER);
    }

    private static boolean mayBePurged(Operation operation, List<Operation> operations) {
        return operation.type() == OperationType.FINAL_READ
                && operation.vector().equals(VersionVector.EMPTY)
                && operations.stream().anyMatch(other -> other.type() == OperationType.DELETE);
    }

    /** An absent document counts as the purged tombstone of the newest version, which must therefore be a delete. */
    private static Operation restoreTombstone(Operation read, List<Operation> operations) {
        long eastTimestamp = 0;
        long westTimestamp = 0;
        for (Operation operation : operations) {
            eastTimestamp = Math.max(eastTimestamp, operation.vector().east());
            westTimestamp = Math.max(westTimestamp, operation.vector().west());
        }
        var vector = new VersionVector(eastTimestamp, westTimestamp);
        return new Operation(
                read.keyIndex(),
                read.type(),
                read.site(),
                read.outcome(),
                read.startNanos(),
                read.endNanos(),
                vector,
                0,
                read.bodyId(),
                Version.NONE);
    }

    SiteHistory getSite(Site site) {
        return site == EAST ? east : west;
    }

    void reportViolation(ViolationKind kind, String description, Object... evidence) {
        violations.addViolation(
                kind, () -> "%s: key=%s, evidence=%s".formatted(description, keyName.get(), Arrays.toString(evidence)));
    }
}
