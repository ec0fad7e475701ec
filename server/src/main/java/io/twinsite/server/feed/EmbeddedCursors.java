package io.twinsite.server.feed;

import io.twinsite.model.ClusterVersion;
import io.twinsite.partition.api.ChangeCursor;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * Gives a client that gets no {@code start} lines the cursors of the partitions that start at their end. The next line's
 * cursor embeds them. A client keeps only a partition's last cursor, so that partition's later lines embed each one too,
 * until its own partition has had a line.
 */
final class EmbeddedCursors {
    /** Precedes each embedded cursor. Needs cluster version 3. */
    static final String SEPARATOR = "~";

    private final ClusterVersion clusterVersion;
    private final Map<Integer, ChangeCursor> unsentCursors = new HashMap<>();
    private final Map<Integer, Map<Integer, ChangeCursor>> cursorsByEmbeddingPartition = new HashMap<>();

    /** {@code clientCursors} is {@link FeedRequest#embeddedCursors}. */
    EmbeddedCursors(Map<Integer, Map<Integer, ChangeCursor>> clientCursors, ClusterVersion clusterVersion) {
        this.clusterVersion = clusterVersion;
        clientCursors.forEach(this::embedCursors);
    }

    void addStartCursor(int partition, ChangeCursor cursor) {
        unsentCursors.put(partition, cursor);
    }

    boolean hasUnsentCursors() {
        return !unsentCursors.isEmpty();
    }

    /** Must be called for each line, in their order. {@code text} holds the line's own cursor. */
    void appendToLineCursor(StringBuilder text, int partition) {
        if (unsentCursors.isEmpty() && cursorsByEmbeddingPartition.isEmpty()) {
            return;
        }
        unsentCursors.remove(partition);
        if (hasUnsentCursors() && clusterVersion.isActive(ClusterVersion.V3)) {
            embedCursors(partition, unsentCursors);
            unsentCursors.clear();
        }
        cursorsByEmbeddingPartition.values().forEach(cursors -> cursors.remove(partition));
        cursorsByEmbeddingPartition.values().removeIf(Map::isEmpty);
        cursorsByEmbeddingPartition
                .getOrDefault(partition, Map.of())
                .forEach((other, cursor) -> FeedRequest.appendCursor(text.append(SEPARATOR), other, cursor));
    }

    private void embedCursors(int partition, Map<Integer, ChangeCursor> cursors) {
        cursorsByEmbeddingPartition
                .computeIfAbsent(partition, _ -> new TreeMap<>())
                .putAll(cursors);
    }
}
