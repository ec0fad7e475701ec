package io.twinsite.bench.check;

import static io.twinsite.model.Site.EAST;
import static io.twinsite.model.Site.WEST;

import io.twinsite.bench.history.Operation;
import io.twinsite.bench.history.OperationType;
import io.twinsite.bench.history.Outcome;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Attributes each version of one key to the write that created it, and checks each body against that write.
 *
 * <p>An acknowledged write declares its version. Any other version must come from an indeterminate write, or from
 * before the run if the documents already existed.
 */
final class VersionRegistry {
    private final KeyHistory history;
    private final boolean allowsEarlierVersions;
    private final Map<Version, Operation> acknowledgedWrites = new HashMap<>();
    private final Map<Long, Operation> failedWritesByBodyId = new HashMap<>();
    private final Set<Site> sitesWithIndeterminateDelete = new HashSet<>();
    private final Set<Version> undeclaredVersions = new HashSet<>();
    private final Map<Version, Long> bodyIdsByVersion = new HashMap<>();
    private final Map<Long, Version> versionsByBodyId = new HashMap<>();

    VersionRegistry(KeyHistory history, boolean allowsEarlierVersions) {
        this.history = history;
        this.allowsEarlierVersions = allowsEarlierVersions;
        for (Site site : Site.values()) {
            history.getSite(site).observations().forEach(this::registerAcknowledgedWrite);
            history.getSite(site).failedWrites().forEach(this::registerFailedWrite);
        }
    }

    boolean isAcknowledged(Version version) {
        return acknowledgedWrites.containsKey(version);
    }

    /** Returns, in ascending order, the versions from {@code origin} that are known to have existed. */
    List<Version> listVersions(Site origin) {
        var versions = new ArrayList<>(acknowledgedWrites.keySet());
        versions.addAll(undeclaredVersions);
        versions.removeIf(version -> version.site() != origin);
        Collections.sort(versions);
        return versions;
    }

    void checkObservation(Operation observation) {
        checkVectorEntry(observation, observation.getVectorVersion(EAST));
        checkVectorEntry(observation, observation.getVectorVersion(WEST));
        if (!observation.type().isWrite()) {
            checkBody(observation);
        }
    }

    void registerVersion(Version version) {
        if (version.timestamp() != 0 && !isAcknowledged(version)) {
            undeclaredVersions.add(version);
        }
    }

    /** Checks that a read or a conflict record holds the body of the write that created its version. */
    void checkBody(Operation operation) {
        if (operation.bodyId() == Operation.DISCARDED_BODY) {
            return;
        }
        Operation write = acknowledgedWrites.get(operation.getVersion());
        if (write != null
                ? write.bodyId() != operation.bodyId()
                : !bindBody(operation.getVersion(), operation.bodyId())) {
            history.reportViolation(ViolationKind.WRONG_BODY, "the body was not written with this version", operation);
        }
    }

    /** Call last. Each indeterminate write explains at most one version. */
    void checkUndeclaredVersionCount(Site origin) {
        if (undeclaredVersions.isEmpty()) {
            return;
        }
        List<Version> versions = undeclaredVersions.stream()
                .filter(version -> version.site() == origin)
                .toList();
        long indeterminateCount = history.getSite(origin).failedWrites().stream()
                .filter(write -> write.outcome() == Outcome.INDETERMINATE)
                .count();
        if (versions.size() > indeterminateCount + (allowsEarlierVersions ? 1 : 0)) {
            history.reportViolation(
                    ViolationKind.UNEXPLAINED_VERSION, "more versions exist than writes", versions.getFirst());
        }
    }

    private void registerAcknowledgedWrite(Operation operation) {
        if (operation.type().isWrite()) {
            Operation other = acknowledgedWrites.put(operation.getVectorVersion(operation.site()), operation);
            if (other != null) {
                history.reportViolation(ViolationKind.NOT_LINEARIZABLE, "two writes share a version", other, operation);
            }
        }
    }

    private void registerFailedWrite(Operation write) {
        if (write.type() != OperationType.DELETE) {
            failedWritesByBodyId.put(write.bodyId(), write);
        } else if (write.outcome() == Outcome.INDETERMINATE) {
            sitesWithIndeterminateDelete.add(write.site());
        }
    }

    private void checkVectorEntry(Operation observation, Version version) {
        Operation write = acknowledgedWrites.get(version);
        if (write == null) {
            registerVersion(version);
        } else if (write.startNanos() > observation.endNanos()) {
            history.reportViolation(
                    ViolationKind.NOT_LINEARIZABLE, "a write was seen before it was sent", observation, write);
        }
    }

    /** Pairs an undeclared version with a body, and returns whether that agrees with the history. */
    private boolean bindBody(Version version, long bodyId) {
        if (version.equals(Version.NONE)) {
            return bodyId == Operation.NO_BODY;
        }
        if (bodyId == Operation.CORRUPT_BODY || bodyIdsByVersion.computeIfAbsent(version, _ -> bodyId) != bodyId) {
            return false;
        }
        if (bodyId == Operation.NO_BODY) {
            return allowsEarlierVersions || sitesWithIndeterminateDelete.contains(version.site());
        }
        Operation write = failedWritesByBodyId.get(bodyId);
        if (write == null) {
            return allowsEarlierVersions;
        }
        return write.outcome() == Outcome.INDETERMINATE
                && write.site() == version.site()
                && versionsByBodyId.computeIfAbsent(bodyId, _ -> version).equals(version);
    }
}
