package io.twinsite.partition.shard;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.RecordView;

/**
 * The objects with which a shard encodes or applies one entry at a time. With a set for each partition, every small entry
 * would find them outside the processor's cache.
 */
public record EntryViews(ByteWriter headerWriter, ByteReader reader, RecordView firstRecord, RecordView secondRecord) {
    private static final byte[] NO_BYTES = {};

    EntryViews() {
        this(new ByteWriter(), new ByteReader(NO_BYTES), new RecordView(), new RecordView());
    }

    /** Releases the buffer of the last entry. */
    public void clear() {
        reader.wrap(NO_BYTES, 0, 0);
        firstRecord.clear();
        secondRecord.clear();
    }
}
