package io.twinsite.partition.lock;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;

/**
 * A lock holder's write that overtook the queue entries at positions {@code [startPosition, endPosition)}.
 *
 * @param timestampFloor the document's timestamp floor before the write. One timestamp above it is reserved for each
 *     overtaken entry, so that every loser has a unique version below the holder's
 */
record HolderWrite(long startPosition, long endPosition, long timestampFloor, Version version, VersionVector vector) {
    /** Overtook no entry. */
    static final HolderWrite NONE = new HolderWrite(0, 0, 0, Version.NONE, VersionVector.EMPTY);

    static HolderWrite readFrom(ByteReader reader) {
        return new HolderWrite(
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readLong(),
                Version.readFrom(reader),
                VersionVector.readFrom(reader));
    }

    void writeTo(ByteWriter writer) {
        writer.writeVarLong(startPosition);
        writer.writeVarLong(endPosition);
        writer.writeLong(timestampFloor);
        version.writeTo(writer);
        vector.writeTo(writer);
    }

    long getLoserTimestamp(long position, long arrivalTimestamp) {
        return Math.max(arrivalTimestamp, timestampFloor + 1 + position - startPosition);
    }

    /** Capped arrival times are not unique. This timestamp is, and exceeds those of the losers before the cap. */
    long getCappedLoserTimestamp(long position) {
        return version.timestamp() - (endPosition - position);
    }
}
