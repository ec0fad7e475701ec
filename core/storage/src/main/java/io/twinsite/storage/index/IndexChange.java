package io.twinsite.storage.index;

import io.twinsite.storage.segment.Location;
import java.nio.ByteBuffer;

/** The mutable counterpart of {@link IndexEntry}, which lets writes, compaction and recovery allocate nothing. */
final class IndexChange {
    long position;
    long fingerprint;
    long metadataLocation;
    long contentLocation;

    IndexChange setEntry(long newPosition, long newFingerprint, long newMetadataLocation, long newContentLocation) {
        position = newPosition;
        fingerprint = newFingerprint;
        metadataLocation = newMetadataLocation;
        contentLocation = newContentLocation;
        return this;
    }

    IndexChange readFrom(ByteBuffer buffer) {
        return setEntry(Integer.toUnsignedLong(buffer.getInt()), buffer.getLong(), buffer.getLong(), buffer.getLong());
    }

    void writeTo(ByteBuffer buffer) {
        buffer.putInt((int) position)
                .putLong(fingerprint)
                .putLong(metadataLocation)
                .putLong(contentLocation);
    }

    boolean isRemoval() {
        return metadataLocation == Location.NONE;
    }
}
