package io.twinsite.storage.segment;

import io.twinsite.storage.StorageException;
import java.util.BitSet;

/**
 * Allocates segment IDs in a cycle. An ID returns only after about {@link Location#MAX_SEGMENT_COUNT} other segments, so
 * in a file-level copy of a running engine an index entry finds its own segment or none.
 */
final class SegmentIds {
    private final BitSet usedIds = new BitSet();
    private int lastId;

    int allocateId() {
        int id = usedIds.nextClearBit(lastId + 1);
        if (id >= Location.MAX_SEGMENT_COUNT) {
            id = usedIds.nextClearBit(1);
        }
        if (id >= Location.MAX_SEGMENT_COUNT) {
            throw new StorageException("too many segments: limit=" + (Location.MAX_SEGMENT_COUNT - 1));
        }
        usedIds.set(id);
        lastId = id;
        return id;
    }

    /** Reserves the ID of a segment that predates the restart. */
    void recoverId(int id) {
        usedIds.set(id);
        lastId = Math.max(lastId, id);
    }

    void releaseId(int id) {
        usedIds.clear(id);
    }
}
