package io.twinsite.protocol.scan;

import io.twinsite.model.Attributes;
import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.Content;
import io.twinsite.model.ContentView;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.MalformedDataException;
import io.twinsite.model.RecordView;
import io.twinsite.model.RecordWriter;
import io.twinsite.model.VersionVector;
import java.io.IOException;
import java.io.OutputStream;

/**
 * A reusable view of a document or tombstone in a page or a backup: its 32-bit scan position, and then its record without
 * local attributes. The natural order is that of {@link ScanKey}.
 */
public final class ScanEntry implements Comparable<ScanEntry> {
    public static final int POSITION_BYTES = Integer.BYTES;

    private final RecordView record = new RecordView();
    private long position;

    public static void writeDocument(ByteWriter output, int partition, ScannedDocument document) {
        Content content = document.content();
        var metadata = new DocumentMetadata(
                document.version(),
                VersionVector.EMPTY.withVersion(document.version()),
                content == null,
                document.cas(),
                document.changeSequence(),
                Attributes.EMPTY);
        output.writeInt((int) document.scanKey().position());
        RecordWriter.writeRecord(
                output,
                partition,
                document.getKey(),
                metadata,
                content == null ? null : new ContentView().wrap(content));
    }

    /** Views the entry at the position of {@code reader}, verifies its checksums, and advances past it. */
    public ScanEntry wrap(ByteReader reader) {
        position = Integer.toUnsignedLong(reader.readInt());
        if (!record.wrap(reader).isHeadIntact() || !record.isBodyIntact()) {
            throw new MalformedDataException("a record does not match its checksum: position=" + position);
        }
        return this;
    }

    /** Views an entry at the start of {@code buffer}, whose body need not follow. Verifies nothing. */
    public ScanEntry wrapHead(byte[] buffer, int length) {
        position = Integer.toUnsignedLong(new ByteReader(buffer).readInt());
        record.wrapHead(buffer, POSITION_BYTES, length);
        return this;
    }

    public long getPosition() {
        return position;
    }

    public RecordView getRecord() {
        return record;
    }

    /** Writes the encoding, whose body must be present. */
    public void writeTo(OutputStream output) throws IOException {
        output.write(
                record.getBuffer(), record.getStartOffset() - POSITION_BYTES, POSITION_BYTES + record.getRecordBytes());
    }

    @Override
    public int compareTo(ScanEntry other) {
        if (position != other.position) {
            return Long.compare(position, other.position);
        }
        return record.hasSameKey(other.record) ? 0 : record.getKey().compareTo(other.record.getKey());
    }
}
