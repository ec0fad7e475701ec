package io.twinsite.server.feed;

import io.twinsite.partition.api.ChangeCursor;
import io.twinsite.partition.api.FeedPage;
import io.twinsite.server.gateway.LocalReplicas;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * A poll of one leader. A partition without a cursor starts at its current end.
 *
 * @param allowsStaleRead whether a deposed leader may answer, because a later poll delivers what it lacks
 */
record FeedQuery(List<Integer> partitions, Map<Integer, ChangeCursor> cursors, int limit, boolean allowsStaleRead) {
    /** Keeps only the {@code cursors} of {@code partitions}. */
    static FeedQuery forPartitions(
            List<Integer> partitions, Map<Integer, ChangeCursor> cursors, int limit, boolean allowsStaleRead) {
        return new FeedQuery(
                partitions,
                partitions.stream()
                        .filter(cursors::containsKey)
                        .collect(Collectors.toMap(Function.identity(), cursors::get)),
                limit,
                allowsStaleRead);
    }

    /** Returns the partitions that this node may answer for, after a read-index unless stale reads are allowed. */
    List<Integer> selectReadablePartitions(LocalReplicas replicas) {
        return allowsStaleRead ? partitions : replicas.confirmLeaders(partitions);
    }

    /** Returns those of {@code pages} that moved their cursor. */
    <P extends FeedPage> Map<Integer, P> selectAdvancedPages(Map<Integer, P> pages) {
        var advancedPages = new TreeMap<>(pages);
        advancedPages.entrySet().removeIf(page -> page.getValue().nextCursor().equals(cursors.get(page.getKey())));
        return advancedPages;
    }
}
