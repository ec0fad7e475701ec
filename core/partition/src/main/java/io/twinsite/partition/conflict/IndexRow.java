package io.twinsite.partition.conflict;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.Key;
import io.twinsite.model.Version;
import io.twinsite.partition.api.ConflictFilter;
import io.twinsite.storage.TableRecord;
import java.util.Arrays;

/** What a row of the ID index or of the time index says about its conflict record. */
@SuppressWarnings("ArrayRecordComponent")
record IndexRow(byte[] id, long detectedMillis, ConflictReferences references) {
    /** Begins a row of the ID index that is not a whole record. That would have a collection without a name. */
    private static final byte[] POINTER_MARKER = {0, 0};

    static IndexRow decodeTimeRow(TableRecord row) {
        return new IndexRow(
                ConflictKeys.extractId(row.key()),
                ConflictKeys.extractMillis(row.key()),
                ConflictReferences.readFrom(new ByteReader(row.value())));
    }

    static IndexRow decodeIdRow(byte[] id, byte[] value) {
        if (!isPointer(value)) {
            return of(id, StoredConflict.decode(value));
        }
        var reader = new ByteReader(value);
        reader.skipBytes(POINTER_MARKER.length);
        return new IndexRow(id, reader.readVarLong(), ConflictReferences.readFrom(reader));
    }

    static IndexRow of(byte[] id, StoredConflict stored) {
        return new IndexRow(id, stored.conflict().detectedMillis(), stored.references());
    }

    static boolean isPointer(byte[] idRowValue) {
        return Arrays.mismatch(idRowValue, POINTER_MARKER) == POINTER_MARKER.length;
    }

    byte[] encodePointer() {
        var writer = new ByteWriter();
        writer.writeRaw(POINTER_MARKER, 0, POINTER_MARKER.length);
        writer.writeVarLong(detectedMillis);
        references.writeTo(writer);
        return writer.toByteArray();
    }

    byte[] encodeTimeKey() {
        return ConflictKeys.encodeTimeKey(detectedMillis, id);
    }

    RowAddress getRecordAddress() {
        return references.getRecordAddress(id);
    }

    Key decodeKey() {
        return ConflictKeys.extractKey(id);
    }

    Version decodeLoserVersion() {
        return ConflictKeys.extractVersion(id);
    }

    // A scan skips most rows because of their time, without decoding a key.
    boolean matchesFilter(ConflictFilter filter) {
        return filter.containsTime(detectedMillis)
                && filter.matchesConflict(decodeKey(), decodeLoserVersion(), detectedMillis);
    }
}
