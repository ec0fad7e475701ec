package io.twinsite.partition.api;

import io.twinsite.model.ConflictRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of a partition's conflict log.
 *
 * @param nextCursor the last position examined, or null at the end. The work per page is bounded, so a short or empty
 *     page may have one
 */
public record ConflictPage(List<Item> items, byte @Nullable [] nextCursor) {
    /** A record and its sort key. Positions compare as unsigned bytes across partitions and sites. */
    public record Item(byte[] position, ConflictRecord conflict) {}
}
