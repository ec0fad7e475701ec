package io.twinsite.bench.check;

import io.twinsite.bench.history.Operation;
import io.twinsite.bench.history.Outcome;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Checks P3 for one key: one site's log holds exactly the writes that lost there. */
final class ConflictLogCheck {
    private final KeyHistory history;
    private final VersionRegistry registry;
    private final Site site;
    private final Set<Version> expectedRemoteLosers = new HashSet<>();

    /** Counts the writes that were answered as lost to a lock holder, by body ID: their response has no version. */
    private final Map<Long, Integer> expectedLocalLosers;

    private final Map<Long, Integer> possibleLocalLosers;

    /** Predicts the losers. {@code registry} must have seen every observation, and no conflict record. */
    ConflictLogCheck(KeyHistory history, VersionRegistry registry, Site site) {
        this.history = history;
        this.registry = registry;
        this.site = site;
        List<Operation> failedWrites = history.getSite(site).failedWrites();
        this.expectedLocalLosers = countByBodyId(failedWrites, Outcome.LOST_TO_HOLDER);
        this.possibleLocalLosers = countByBodyId(failedWrites, Outcome.INDETERMINATE);
        predictRemoteLosers();
    }

    /** Compares the log with the prediction, and returns the number of predicted losers. */
    int checkRecords() {
        int predictedCount = expectedRemoteLosers.size();
        for (int count : expectedLocalLosers.values()) {
            predictedCount += count;
        }
        List<Operation> records = history.getSite(site).conflictRecords();
        Set<Version> appliedVersions = records.isEmpty() ? Set.of() : findAppliedRemoteVersions();
        var recordedVersions = new HashSet<Version>();
        for (Operation record : records) {
            Version loser = record.getVersion();
            if (!recordedVersions.add(loser)) {
                history.reportViolation(ViolationKind.DUPLICATE_CONFLICT_RECORD, "a write is recorded twice", record);
            } else if (!(loser.site() == site ? matchLocalLoser(record) : matchRemoteLoser(record))
                    || appliedVersions.contains(loser)) {
                history.reportViolation(
                        ViolationKind.SPURIOUS_CONFLICT_RECORD, "the write did not lose to this winner", record);
            }
        }
        expectedRemoteLosers.forEach(loser -> history.reportViolation(
                ViolationKind.MISSING_CONFLICT_RECORD, "a write lost at the other site without a record", loser));
        expectedLocalLosers
                .keySet()
                .forEach(bodyId -> history.reportViolation(
                        ViolationKind.MISSING_CONFLICT_RECORD,
                        "a write lost to a lock holder without a record",
                        site,
                        bodyId));
        return predictedCount;
    }

    /** A remote write loses if this site held a higher version while its vector did not yet cover the write. */
    private void predictRemoteLosers() {
        List<Operation> states = history.getSite(site).observations();
        int uncoveredCount = 0;
        for (Version version : registry.listVersions(site.getPeer())) {
            while (uncoveredCount < states.size()
                    && !states.get(uncoveredCount).vector().coversVersion(version)) {
                uncoveredCount++;
            }
            if (uncoveredCount > 0
                    && states.get(uncoveredCount - 1).getVersion().isNewerThan(version)) {
                expectedRemoteLosers.add(version);
            }
        }
    }

    private Set<Version> findAppliedRemoteVersions() {
        return history.getSite(site).observations().stream()
                .map(Operation::getVersion)
                .filter(version -> version.site() != site)
                .collect(Collectors.toSet());
    }

    /** The prediction is exact between acknowledged writes, so only an indeterminate write explains another record. */
    private boolean matchRemoteLoser(Operation record) {
        Version loser = record.getVersion();
        Version winner = record.relatedVersion();
        registry.registerVersion(loser);
        registry.registerVersion(winner);
        registry.checkBody(record);
        boolean isPredicted = expectedRemoteLosers.remove(loser);
        return winner.site() == site
                && winner.isNewerThan(loser)
                && (isPredicted || !registry.isAcknowledged(loser) || !registry.isAcknowledged(winner));
    }

    private boolean matchLocalLoser(Operation record) {
        return removeOccurrence(expectedLocalLosers, record.bodyId())
                || removeOccurrence(possibleLocalLosers, record.bodyId());
    }

    private static boolean removeOccurrence(Map<Long, Integer> counts, long bodyId) {
        boolean isPresent = counts.containsKey(bodyId);
        counts.computeIfPresent(bodyId, (_, count) -> count == 1 ? null : count - 1);
        return isPresent;
    }

    private static Map<Long, Integer> countByBodyId(List<Operation> writes, Outcome outcome) {
        var counts = new HashMap<Long, Integer>();
        for (Operation write : writes) {
            if (write.outcome() == outcome) {
                counts.merge(write.bodyId(), 1, Integer::sum);
            }
        }
        return counts;
    }
}
