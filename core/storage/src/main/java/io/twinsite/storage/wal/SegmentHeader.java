package io.twinsite.storage.wal;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.storage.StorageException;

/**
 * The first commit of every segment.
 *
 * @param firstSegmentNumber the oldest segment that recovery needs; older files may be recycled once this is durable
 * @param previousEndSector where the previous segment's commits end
 */
record SegmentHeader(int firstSegmentNumber, int previousEndSector) {
    private static final int FORMAT_VERSION = 1;

    static SegmentHeader decodeHeader(ByteReader reader) {
        int version = reader.readInt();
        if (version != FORMAT_VERSION) {
            throw new StorageException("unknown write-ahead log format: version=%d, supportedVersion=%d"
                    .formatted(version, FORMAT_VERSION));
        }
        return new SegmentHeader(reader.readInt(), reader.readInt());
    }

    byte[] encodeHeader() {
        var writer = new ByteWriter();
        writer.writeInt(FORMAT_VERSION);
        writer.writeInt(firstSegmentNumber);
        writer.writeInt(previousEndSector);
        return writer.toByteArray();
    }
}
