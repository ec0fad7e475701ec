package io.twinsite.partition.conflict;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.ConflictRecord;

/** A row of the conflict table. The winner's content in {@code conflict} is empty: {@link WinnerRows} hold it. */
record StoredConflict(ConflictRecord conflict, ConflictReferences references) {
    static StoredConflict decode(byte[] value) {
        var reader = new ByteReader(value);
        return new StoredConflict(ConflictRecord.readFrom(reader), ConflictReferences.readFrom(reader));
    }

    byte[] encode() {
        var writer = new ByteWriter();
        conflict.writeTo(writer);
        references.writeTo(writer);
        return writer.toByteArray();
    }
}
