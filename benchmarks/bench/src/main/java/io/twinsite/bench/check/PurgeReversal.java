package io.twinsite.bench.check;

import io.twinsite.bench.history.Operation;
import io.twinsite.bench.history.OperationType;
import io.twinsite.bench.history.Outcome;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/** Rewrites one key's history as if no tombstone had been purged. A purge clears vector entries, which the checks expect to grow. */
final class PurgeReversal {
    private final List<Operation> operations;
    private final List<Operation> deletes;
    private final NavigableSet<Version> versions = new TreeSet<>();

    private PurgeReversal(List<Operation> operations) {
        this.operations = operations;
        deletes = operations.stream()
                .filter(operation -> operation.type() == OperationType.DELETE
                        && (operation.isSuccessful() || operation.outcome() == Outcome.INDETERMINATE))
                .toList();
        for (Operation operation : operations) {
            for (Site origin : Site.values()) {
                // A write that lost to a lock holder is in no vector.
                if (operation.type() != OperationType.CONFLICT_RECORD || origin != operation.site()) {
                    versions.add(operation.getVectorVersion(origin));
                }
            }
        }
        versions.remove(Version.NONE);
    }

    static List<Operation> reversePurges(List<Operation> operations) {
        return operations.stream()
                .map(new PurgeReversal(operations)::restoreOperation)
                .toList();
    }

    private Operation restoreOperation(Operation operation) {
        if (!isObservation(operation)
                || deletes.stream().noneMatch(delete -> delete.startNanos() <= operation.endNanos())) {
            return operation;
        }
        if (operation.vector().equals(VersionVector.EMPTY)) {
            // Such a read names no state, so it is checked like any other "not found".
            return operation.type() == OperationType.FINAL_READ
                    ? operation
                    : operation.withResult(Outcome.NOT_FOUND, VersionVector.EMPTY);
        }
        VersionVector vector = operation.vector();
        for (Site origin : Site.values()) {
            if (vector.getEntry(origin) == 0) {
                vector = restoreEntry(operation, origin, vector);
            }
        }
        return operation.withResult(operation.outcome(), vector);
    }

    /** A purge follows the resolution of every version up to its tombstone. */
    private VersionVector restoreEntry(Operation observation, Site origin, VersionVector vector) {
        VersionVector restored = vector;
        for (Version version : versions.headSet(findNewestPossibleTombstone(observation), true)) {
            if (version.site() == origin) {
                if (isResolvedAfter(version, observation)) {
                    break;
                }
                restored = restored.withVersion(version);
            }
        }
        return restored;
    }

    /** An observation of a tombstone precedes its purge, so its vector shows which writes had not arrived. */
    private Version findNewestPossibleTombstone(Operation observation) {
        Version observed = observation.getVersion();
        return deletes.stream()
                .filter(delete -> delete.startNanos() <= observation.endNanos())
                .filter(delete -> !delete.isSuccessful() || observed.isNewerThan(delete.getVersion()))
                .map(delete -> delete.isSuccessful() ? delete.getVersion() : observed)
                .max(Version::compareTo)
                .orElse(Version.NONE);
    }

    private boolean isResolvedAfter(Version version, Operation observation) {
        boolean hasLaterEvidence = false;
        for (Operation other : operations) {
            if (other.site() != observation.site()
                    || !other.getVectorVersion(version.site()).equals(version)) {
                continue;
            }
            if (other.type() == OperationType.CONFLICT_RECORD) {
                hasLaterEvidence |= !observation.getVersion().isNewerThan(other.relatedVersion());
            } else if (other.endNanos() < observation.startNanos()) {
                return false;
            } else {
                hasLaterEvidence |= other.getVersion().isNewerThan(observation.getVersion());
            }
        }
        return hasLaterEvidence;
    }

    private static boolean isObservation(Operation operation) {
        return operation.isSuccessful() && operation.type() != OperationType.CONFLICT_RECORD;
    }
}
