package io.twinsite.storage.segment;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.Content;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.EncodedDocument;
import io.twinsite.model.Key;
import io.twinsite.storage.ScanOrder;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Encodes and verifies records, with buffers that belong to one thread.
 *
 * <p>A record is a head (checksum, head length, body length, body checksum, partition, key, metadata, and optional
 * content with an empty body) followed by the body. The two checksums let a read skip the body.
 *
 * <p>Since release 0.2.0, a record is <em>bound</em> to its location: its head's checksum
 * is XORed with a hash of the segment ID and the offset. A record that remains from a recycled file's previous use
 * therefore reads as damaged, even if it has the expected key and size.
 */
public final class RecordCodec {
    private static final int HEAD_BYTES_OFFSET = 4;
    private static final int BODY_BYTES_OFFSET = 8;
    private static final int BODY_CHECKSUM_OFFSET = 12;
    private static final int FIXED_BYTES = 16;
    private static final byte[] BLANK_FIXED_FIELDS = new byte[FIXED_BYTES];
    private static final int MAX_REUSED_BUFFER_BYTES = 128 << 10;
    private static final long FIBONACCI_MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);

    private final ByteWriter writer = new ByteWriter();
    private final byte[] reusedBuffer = new byte[MAX_REUSED_BUFFER_BYTES];
    private final ByteBuffer reusedView = ByteBuffer.wrap(reusedBuffer);
    private final EncodedDocument headView = new EncodedDocument();
    private final CRC32C crc = new CRC32C();
    // The head that was read last, which the next copy overwrites, and its fixed fields.
    private byte[] headBuffer = reusedBuffer;
    private int headChecksum;
    private int headBytes;
    private int bodyBytes;
    private int bodyChecksum;

    /** The identity and the size of a record whose head was verified. */
    public record RawRecord(int partition, Key key, int sizeBytes) {}

    /** Returns a record's head, which is valid until the next call. The body of {@code content} must follow it. */
    public ByteWriter encodeHead(int partition, Key key, DocumentMetadata metadata, @Nullable Content content) {
        startHead(partition);
        key.writeTo(writer);
        metadata.writeTo(writer);
        if (content != null) {
            content.writeWithBody(Content.EMPTY.body(), writer);
        }
        byte[] body = (content == null ? Content.EMPTY : content).body();
        return finishHead(body, 0, body.length);
    }

    /** Returns the same head for a document that is already encoded. */
    public ByteWriter encodeHead(int partition, EncodedDocument document) {
        startHead(partition);
        document.writeWithoutBody(writer);
        return finishHead(document.getBuffer(), document.getBodyOffset(), document.getBodyBytes());
    }

    /** Views the metadata of the head that was encoded last, which belongs to {@code key}, until the next call. */
    public EncodedDocument viewEncodedHead(Key key) {
        var head = new ByteReader(writer.getBuffer(), FIXED_BYTES, writer.getSize() - FIXED_BYTES);
        head.readVarInt();
        int keyOffset = head.getPosition();
        head.skipBytes(head.readVarInt());
        headView.wrapMetadata(key, keyOffset, head);
        return headView;
    }

    /** Verifies the head at {@code location}, and views its key and metadata until the next call. */
    public EncodedDocument viewStoredHead(Segment segment, long location) {
        ByteReader head = readIndexedHead(segment, location);
        head.readVarInt();
        headView.wrapMetadata(head);
        return headView;
    }

    private void startHead(int partition) {
        writer.clear();
        writer.writeRaw(BLANK_FIXED_FIELDS, 0, FIXED_BYTES);
        writer.writeVarLong(partition);
    }

    private ByteWriter finishHead(byte[] bodyBuffer, int bodyOffset, int bodyLength) {
        int encodedBytes = writer.getSize();
        writer.setInt(HEAD_BYTES_OFFSET, encodedBytes);
        writer.setInt(BODY_BYTES_OFFSET, bodyLength);
        writer.setInt(BODY_CHECKSUM_OFFSET, computeChecksum(bodyBuffer, bodyOffset, bodyLength));
        writer.setInt(0, computeChecksum(writer.getBuffer(), Integer.BYTES, encodedBytes - Integer.BYTES));
        return writer;
    }

    /** Reads the metadata at {@code location}, and verifies that the record belongs to {@code key}. */
    public DocumentMetadata readMetadata(Segment segment, long location, Key key) {
        return DocumentMetadata.readFrom(readHeadOfKey(segment, location, key));
    }

    /** Reads the content at {@code location}, and verifies that the record belongs to {@code key}. */
    public Content readContent(Segment segment, long location, Key key) {
        int offset = Location.getOffset(location);

        Content content = readContentOfHead(segment, location, key);
        byte[] body = new byte[bodyBytes];
        copyBytes(segment, offset + headBytes, body, bodyBytes);
        if (computeChecksum(body, 0, bodyBytes) != bodyChecksum) {
            throw segment.reportDamage(offset);
        }
        return content.withBody(body);
    }

    /** Like {@link #readContent}, but reads only the head. */
    public Content readContentWithoutBody(Segment segment, long location, Key key) {
        return readContentOfHead(segment, location, key).omitBody();
    }

    public Key readKey(Segment segment, long location) {
        ByteReader head = readIndexedHead(segment, location);
        head.readVarInt();
        return Key.readFrom(head);
    }

    /** Verifies only the head. The caller has loaded the record with {@link Segment#loadPrefix}. */
    public RawRecord readRawRecord(Segment segment, int offset) {
        ByteReader head = readHead(segment, offset, Location.MAX_SEGMENT_BYTES);
        return new RawRecord(head.readVarInt(), Key.readFrom(head), headBytes + bodyBytes);
    }

    /**
     * Appends a record to {@code output} and returns its new location.
     *
     * @throws CorruptionException unless the record is intact and belongs to the index entry at {@code position}
     */
    public long copyRecord(Segment source, long location, int partition, long position, Segment output) {
        int offset = Location.getOffset(location);
        RawRecord record = readRawRecord(source, offset);
        if (!matchesLocation(source, location)
                || record.partition() != partition
                || ScanOrder.getPosition(record.key()) != position) {
            throw source.reportDamage(offset);
        }
        // The copy consists of the verified bytes, because a second read of the mapping could return others.
        MemorySegment copy = output.getData().asSlice(output.getAppendOffset(), record.sizeBytes());
        MemorySegment.copy(headBuffer, 0, copy, JAVA_BYTE, 0, headBytes);
        copy.set(INT, 0, headChecksum);
        readBody(source, offset, copy);
        return bindRecord(output, output.commitRecord(record.sizeBytes()));
    }

    /** Binds the record just appended at {@code location}, if {@code segment} binds its records. Returns {@code location}. */
    static long bindRecord(Segment segment, long location) {
        if (segment.bindsRecords()) {
            int offset = Location.getOffset(location);
            MemorySegment data = segment.getData();
            data.set(INT, offset, data.get(INT, offset) ^ computeChecksumMask(segment, offset));
        }
        return location;
    }

    /** Verifies the body of the record at {@code offset}, which the last call must have read. */
    public void verifyBody(Segment segment, int offset) {
        readBody(segment, offset, null);
    }

    private void readBody(Segment segment, int offset, @Nullable MemorySegment recordCopy) {
        crc.reset();
        for (int checkedBytes = 0; checkedBytes < bodyBytes; checkedBytes += reusedBuffer.length) {
            int length = Math.min(reusedBuffer.length, bodyBytes - checkedBytes);
            copyBytes(segment, offset + headBytes + checkedBytes, reusedBuffer, length);
            crc.update(reusedBuffer, 0, length);
            if (recordCopy != null) {
                MemorySegment.copy(reusedBuffer, 0, recordCopy, JAVA_BYTE, (long) headBytes + checkedBytes, length);
            }
        }
        if ((int) crc.getValue() != bodyChecksum) {
            throw segment.reportDamage(offset);
        }
    }

    private Content readContentOfHead(Segment segment, long location, Key key) {
        ByteReader head = readHeadOfKey(segment, location, key);
        DocumentMetadata.skipEncoding(head);
        return Content.readFrom(head);
    }

    /** Returns a reader at the metadata. */
    private ByteReader readHeadOfKey(Segment segment, long location, Key key) {
        ByteReader head = readIndexedHead(segment, location);
        head.readVarInt();
        if (!head.readAndCompareBytes(key.getBytes())) {
            throw segment.reportDamage(Location.getOffset(location));
        }
        return head;
    }

    private ByteReader readIndexedHead(Segment segment, long location) {
        // The caller has loaded only this record, so a damaged length must not lead beyond it.
        ByteReader head = readHead(segment, Location.getOffset(location), Location.getRoundedBytes(location));
        if (!matchesLocation(segment, location)) {
            throw segment.reportDamage(Location.getOffset(location));
        }
        return head;
    }

    private boolean matchesLocation(Segment segment, long location) {
        return location
                == Location.encodeLocation(segment.getId(), Location.getOffset(location), headBytes + bodyBytes);
    }

    /** Returns a reader at the partition. */
    private ByteReader readHead(Segment segment, int offset, int maxRecordBytes) {
        copyBytes(segment, offset, reusedBuffer, FIXED_BYTES);
        int storedChecksum = reusedView.clear().getInt(0);
        headBytes = reusedView.getInt(HEAD_BYTES_OFFSET);
        bodyBytes = reusedView.getInt(BODY_BYTES_OFFSET);
        bodyChecksum = reusedView.getInt(BODY_CHECKSUM_OFFSET);
        if (headBytes < FIXED_BYTES
                || bodyBytes < 0
                || (long) headBytes + bodyBytes > maxRecordBytes
                || (long) offset + headBytes + bodyBytes > segment.getData().byteSize()) {
            throw segment.reportDamage(offset);
        }
        headBuffer = headBytes <= reusedBuffer.length ? reusedBuffer : new byte[headBytes];
        copyBytes(segment, offset, headBuffer, headBytes);
        headChecksum = computeChecksum(headBuffer, Integer.BYTES, headBytes - Integer.BYTES);
        if (storedChecksum != headChecksum && storedChecksum != (headChecksum ^ computeChecksumMask(segment, offset))) {
            throw segment.reportDamage(offset);
        }
        return new ByteReader(headBuffer, FIXED_BYTES, headBytes - FIXED_BYTES);
    }

    private void copyBytes(Segment segment, int offset, byte[] target, int length) {
        segment.copyBytes(offset, target, length, reusedView);
    }

    /** Never returns 0, which would make a bound record valid everywhere. The function is part of the disk format. */
    private static int computeChecksumMask(Segment segment, int offset) {
        long address = (long) segment.getId() * Location.MAX_SEGMENT_BYTES + offset;
        return (int) ((address * FIBONACCI_MULTIPLIER) >>> Integer.SIZE) | 1;
    }

    private int computeChecksum(byte[] bytes, int offset, int length) {
        crc.reset();
        crc.update(bytes, offset, length);
        return (int) crc.getValue();
    }
}
