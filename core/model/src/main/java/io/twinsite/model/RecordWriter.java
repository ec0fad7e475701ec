package io.twinsite.model;

import static io.twinsite.model.RecordFormat.FIXED_BYTES;

import org.jspecify.annotations.Nullable;

/**
 * Appends records to a {@link ByteWriter}. Null content makes a record that replaces only the metadata. A body whose
 * {@link ContentView} comes from another record keeps its checksum, so damage to it stays detectable.
 */
public final class RecordWriter {
    private RecordWriter() {}

    public static void writeRecord(
            ByteWriter output, int partition, Key key, Metadata metadata, @Nullable ContentView content) {
        writeHead(output, partition, key, metadata, content);
        writeBody(output, content);
    }

    /** Writes a record up to its body, which the caller must place after it. */
    public static void writeHead(
            ByteWriter output, int partition, Key key, Metadata metadata, @Nullable ContentView content) {
        int startOffset = startRecord(output, partition, key.getCollection());
        output.writeBytes(key.getBytes());
        metadata.writeTo(output);
        finishHead(output, startOffset, content);
    }

    /**
     * Starts a record and returns its offset. The caller then writes the length-prefixed bytes of the key and the metadata, and calls
     * {@link #finishRecord}.
     */
    public static int startRecord(ByteWriter output, int partition, CollectionName collection) {
        int flags = collection.isDefault() ? 0 : RecordFormat.HAS_COLLECTION;
        int startOffset = output.getSize();
        output.writeLong(flags << RecordFormat.FLAGS_SHIFT);
        output.writeLong(0);
        output.writeVarLong(partition);
        if (!collection.isDefault()) {
            collection.writeTo(output);
        }
        return startOffset;
    }

    public static void finishRecord(ByteWriter output, int startOffset, @Nullable ContentView content) {
        finishHead(output, startOffset, content);
        writeBody(output, content);
    }

    /**
     * Writes {@code record} with other local attributes and content, without decoding it.
     *
     * @param attributeRecord supplies the local attributes, or null for none. If it inherits them, so does a live result
     */
    public static void writeMerged(
            ByteWriter output, RecordView record, @Nullable RecordView attributeRecord, @Nullable ContentView content) {
        int startOffset = output.getSize();
        output.writeRaw(
                record.getBuffer(),
                record.getStartOffset(),
                record.getAttributePrefixOffset() - record.getStartOffset());
        boolean inheritsAttributes = attributeRecord != null && attributeRecord.inheritsAttributes();
        output.getBuffer()[startOffset + record.getStateOffset() - record.getStartOffset()] =
                (byte) DocumentMetadata.encodeState(record.isDeleted(), inheritsAttributes);
        if (attributeRecord == null) {
            output.writeVarLong(0);
        } else {
            output.writeBytes(
                    attributeRecord.getBuffer(),
                    attributeRecord.getLocalAttributesOffset(),
                    attributeRecord.getLocalAttributeBytes());
        }
        finishRecord(output, startOffset, content);
    }

    private static void finishHead(ByteWriter output, int startOffset, @Nullable ContentView content) {
        if (content != null) {
            content.writeWithoutBody(output);
        }
        int headBytes = output.getSize() - startOffset;
        if (headBytes < FIXED_BYTES || headBytes > RecordFormat.MAX_HEAD_BYTES) {
            throw new IllegalArgumentException("record head length is out of range: headBytes=%d, limit=%d"
                    .formatted(headBytes, RecordFormat.MAX_HEAD_BYTES));
        }
        int flags = output.getBuffer()[startOffset + RecordFormat.FLAGS_OFFSET];
        output.setInt(startOffset + RecordFormat.FLAGS_OFFSET, flags << RecordFormat.FLAGS_SHIFT | headBytes);
        output.setInt(startOffset + RecordFormat.BODY_BYTES_OFFSET, content == null ? 0 : content.getBodyBytes());
        output.setInt(startOffset + RecordFormat.BODY_CHECKSUM_OFFSET, content == null ? 0 : content.getBodyChecksum());
        output.setInt(
                startOffset + RecordFormat.HEAD_CHECKSUM_OFFSET,
                RecordFormat.computeHeadChecksum(output.getBuffer(), startOffset, headBytes));
    }

    private static void writeBody(ByteWriter output, @Nullable ContentView content) {
        if (content != null) {
            output.writeRaw(content.getBodyBuffer(), content.getBodyOffset(), content.getBodyBytes());
        }
    }
}
