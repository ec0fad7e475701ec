package io.twinsite.server.conflict;

import io.twinsite.model.Site;
import io.twinsite.partition.api.ConflictFilter;
import io.twinsite.server.gateway.LeaderRouter;
import java.time.Instant;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * One request's filter and sites, and the partitions that it found unreachable. Those are not asked again, so an export
 * waits for them once, not on every page. Thread-safe.
 */
public final class ConflictQuery {
    private final ConflictFilter filter;
    private final List<Site> sites;
    private final Map<Site, Set<Integer>> missingPartitionsBySite = new EnumMap<>(Site.class);
    private final Map<Site, Long> lossMillisBySite = new EnumMap<>(Site.class);

    public ConflictQuery(ConflictFilter filter, List<Site> sites) {
        this.filter = filter;
        this.sites = sites;
    }

    public List<Site> getSites() {
        return sites;
    }

    /** Describes what the results so far lack; empty if they are complete. */
    public synchronized List<String> getNotes() {
        return Stream.concat(
                        describeUnreachablePartitions().stream(),
                        lossMillisBySite.entrySet().stream()
                                .map(entry -> describeLoss(entry.getKey(), entry.getValue())))
                .toList();
    }

    /** Returns the notes about records that a later query may find. */
    public synchronized List<String> describeUnreachablePartitions() {
        return missingPartitionsBySite.entrySet().stream()
                .filter(entry -> !entry.getValue().isEmpty())
                .map(entry -> LeaderRouter.describeMissingPartitions(entry.getKey(), entry.getValue()))
                .toList();
    }

    ConflictFilter getFilter() {
        return filter;
    }

    synchronized void recordMissingPartitions(LeaderRouter.SiteResults<?> results) {
        missingPartitionsBySite
                .computeIfAbsent(results.site(), _ -> new TreeSet<>())
                .addAll(results.missingPartitions());
    }

    /** Records that {@code site} may have lost the records that it detected up to {@code lossMillis}, unless that is 0. */
    synchronized void recordLoss(Site site, long lossMillis) {
        if (lossMillis > 0 && lossMillis >= filter.sinceMillis()) {
            lossMillisBySite.merge(site, lossMillis, Math::max);
        }
    }

    synchronized List<Integer> excludeMissingPartitions(Site site, List<Integer> partitions) {
        Set<Integer> missingPartitions = missingPartitionsBySite.getOrDefault(site, Set.of());
        return partitions.stream()
                .filter(partition -> !missingPartitions.contains(partition))
                .toList();
    }

    private static String describeLoss(Site site, long lossMillis) {
        return lossMillis == Long.MAX_VALUE
                ? "records may be missing, because %s started empty and has not reached %s yet"
                        .formatted(site.getName(), site.getPeer().getName())
                : "records that %s detected before %s may be missing, because it was emptied, restored, recovered or rebuilt"
                        .formatted(site.getName(), Instant.ofEpochMilli(lossMillis + 1));
    }
}
