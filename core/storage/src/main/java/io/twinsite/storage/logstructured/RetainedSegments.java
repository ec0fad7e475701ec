package io.twinsite.storage.logstructured;

import io.twinsite.storage.index.PartitionIndex;
import io.twinsite.storage.segment.Segment;
import java.util.List;
import java.util.Set;

/**
 * The segments that may hold the documents of a lost index. They look like garbage, but are the last copy until an intact
 * replica begins to replace the partition.
 */
final class RetainedSegments {
    private final List<PartitionIndex> lostIndexes;
    private final Set<Segment> segments;

    /** Requires recovered {@code indexes}. */
    RetainedSegments(List<PartitionIndex> indexes, List<Segment> recoveredSegments) {
        lostIndexes = indexes.stream().filter(PartitionIndex::isLost).toList();
        segments = lostIndexes.isEmpty() ? Set.of() : Set.copyOf(recoveredSegments);
    }

    List<Segment> selectCollectable(List<Segment> candidates) {
        return lostIndexes.stream().anyMatch(PartitionIndex::isLost)
                ? candidates.stream()
                        .filter(segment -> !segments.contains(segment))
                        .toList()
                : candidates;
    }
}
