package io.twinsite.storage;

import java.util.Arrays;

/** One entry of a {@link RecordTable}. */
public record TableRecord(byte[] key, byte[] value) {
    /** Returns the lowest key above this record's, from which a scan resumes. */
    public byte[] getSuccessorKey() {
        return Arrays.copyOf(key, key.length + 1);
    }
}
