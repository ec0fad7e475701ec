package io.twinsite.storage.segment;

import io.twinsite.model.RecordView;

/** A copy of consecutive records that a staged snapshot has written to {@code segment} at {@code offset}. */
@SuppressWarnings("ArrayRecordComponent")
public record StoredRecords(byte[] bytes, Segment segment, int offset) {
    /** Returns the location of a record in {@link #bytes}, to which an index is about to refer. */
    public long locateRecord(RecordView record) {
        int recordOffset = offset + record.getStartOffset();
        segment.raiseLastRecordOffset(recordOffset);
        return Location.encodeLocation(segment.getId(), recordOffset, record.getRecordBytes());
    }
}
