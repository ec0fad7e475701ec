package io.twinsite.storage.segment;

import static io.twinsite.model.RecordFormat.FIXED_BYTES;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.twinsite.model.ByteWriter;
import io.twinsite.model.Checksums;
import io.twinsite.model.Content;
import io.twinsite.model.ContentView;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.RecordFormat;
import io.twinsite.model.RecordView;
import io.twinsite.model.RecordWriter;
import io.twinsite.storage.CorruptionException;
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
 * <p>The format is that of {@link RecordView}. Its two checksums let a read skip the body.
 *
 * <p>Since release 0.2.0, a record is <em>bound</em> to its location: its head's checksum
 * is XORed with a hash of the segment ID and the offset. A record that remains from a recycled file's previous use
 * therefore reads as damaged, even if it has the expected key and size. In a {@link LogSegment}, the sectors'
 * headers do that.
 */
public final class RecordCodec {
    /** The largest record for {@link #viewContent}. */
    public static final int MAX_VIEWED_RECORD_BYTES = 16 << 10;

    private static final int MAX_REUSED_BUFFER_BYTES = 128 << 10;
    private static final long FIBONACCI_MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);

    private final ByteWriter writer = new ByteWriter();
    private final byte[] reusedBuffer = new byte[MAX_REUSED_BUFFER_BYTES];
    private final ByteBuffer reusedView = ByteBuffer.wrap(reusedBuffer);
    private final byte[] viewedBody = new byte[MAX_VIEWED_RECORD_BYTES];
    private final RecordView headView = new RecordView();
    private final CRC32C crc = new CRC32C();
    private final SectorReader sectorReader = new SectorReader();
    // The head that was read last, which the next copy overwrites, and its fixed fields.
    private byte[] headBuffer = reusedBuffer;
    private int headChecksum;
    private int headBytes;
    private int bodyBytes;

    /** Returns a record's head, which is valid until the next call. The body of {@code content} must follow it. */
    public ByteWriter encodeHead(int partition, Key key, DocumentMetadata metadata, @Nullable Content content) {
        writer.clear();
        RecordWriter.writeHead(
                writer, partition, key, metadata, content == null ? null : new ContentView().wrap(content));
        return writer;
    }

    /** Views the head that was encoded last, until the next call. */
    public RecordView viewEncodedHead() {
        return headView.wrapHead(writer.getBuffer(), 0, writer.getSize());
    }

    /** Verifies the head at {@code location}, and views it until the next call. */
    public RecordView viewStoredHead(Segment segment, long location) {
        // The caller has loaded only this record, so a damaged length must not lead beyond it.
        RecordView head = readHead(segment, Location.getOffset(location), Location.getRoundedBytes(location));
        if (!matchesLocation(segment, location)) {
            throw segment.reportDamage(Location.getOffset(location));
        }
        return head;
    }

    /** Reads the metadata at {@code location}, and verifies that the record belongs to {@code key}. */
    public DocumentMetadata readMetadata(Segment segment, long location, Key key) {
        return readHeadOfKey(segment, location, key).decodeMetadata();
    }

    /** Reads the content at {@code location}, and verifies that the record belongs to {@code key}. */
    public Content readContent(Segment segment, long location, Key key) {
        RecordView head = readHeadOfKey(segment, location, key);
        return head.getContent().decodeWithBody(copyBody(segment, location, new byte[bodyBytes]));
    }

    /** Like {@link #readContent}, but the result is valid only until the next call. */
    public ContentView viewContent(Segment segment, long location, Key key) {
        ContentView content = readHeadOfKey(segment, location, key).getContent();
        content.replaceBody(content.getEncoding(), copyBody(segment, location, viewedBody), 0, bodyBytes);
        return content;
    }

    /** Like {@link #viewContent}, for a record of any size, whose head the last call must have viewed. */
    public ContentView viewContentOfHead(Segment segment, long location) {
        ContentView content = headView.getContent();
        byte[] target = bodyBytes <= viewedBody.length ? viewedBody : new byte[bodyBytes];
        content.replaceBody(content.getEncoding(), copyBody(segment, location, target), 0, bodyBytes);
        return content;
    }

    /** Copies and verifies the body of the head that was read last, and returns {@code target}. */
    private byte[] copyBody(Segment segment, long location, byte[] target) {
        int offset = Location.getOffset(location);
        copyBytes(segment, offset + headBytes, target, bodyBytes);
        if (Checksums.computeCrc32c(target, 0, bodyBytes) != headView.getBodyChecksum()) {
            throw segment.reportDamage(offset);
        }
        return target;
    }

    /** Like {@link #readContent}, but reads only the head. The body is empty, whatever the encoding. */
    public Content readContentWithoutBody(Segment segment, long location, Key key) {
        return readHeadOfKey(segment, location, key).getContent().decodeWithBody(Content.EMPTY.body());
    }

    public Key readKey(Segment segment, long location) {
        return viewStoredHead(segment, location).getKey();
    }

    /** Like {@link #viewStoredHead}, without an index entry. The caller has called {@link Segment#loadPrefix}. */
    public RecordView viewHeadAt(Segment segment, int offset) {
        return readHead(segment, offset, Location.MAX_SEGMENT_BYTES);
    }

    /**
     * Appends a record to {@code output} and returns its new location.
     *
     * @throws CorruptionException unless the record is intact and belongs to the index entry at {@code position}
     */
    public long copyRecord(Segment source, long location, int partition, long position, Segment output) {
        int offset = Location.getOffset(location);
        RecordView head = viewHeadAt(source, offset);
        if (!matchesLocation(source, location)
                || head.getPartition() != partition
                || ScanOrder.getPosition(head) != position) {
            throw source.reportDamage(offset);
        }
        // The copy consists of the verified bytes, because a second read of the mapping could return others.
        MemorySegment copy = output.getData().asSlice(output.getAppendOffset(), head.getRecordBytes());
        MemorySegment.copy(headBuffer, 0, copy, JAVA_BYTE, 0, headBytes);
        copy.set(INT, 0, headChecksum);
        readBody(source, offset, copy);
        return bindRecord(output, output.commitRecord(head.getRecordBytes()));
    }

    /** Copies the record at {@code location} to {@code target}, verifies the copy, and makes {@code view} view it. */
    public void readRecord(Segment segment, long location, byte[] target, RecordView view) {
        int offset = Location.getOffset(location);
        int recordBytes = viewStoredHead(segment, location).getRecordBytes();
        copyBytes(segment, offset, target, recordBytes);
        // A second read of the mapping could return other bytes than the verified ones.
        if (RecordFormat.computeHeadChecksum(target, 0, headBytes) != headChecksum
                || !view.wrapHead(target, 0, recordBytes).isBodyIntact()) {
            throw segment.reportDamage(offset);
        }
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

    /** Verifies the body of the record at {@code offset}, which the last call must have read. Overwrites its view. */
    public void verifyBody(Segment segment, int offset) {
        readBody(segment, offset, null);
    }

    private void readBody(Segment segment, int offset, @Nullable MemorySegment recordCopy) {
        // The loop overwrites the head.
        int bodyChecksum = headView.getBodyChecksum();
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

    private RecordView readHeadOfKey(Segment segment, long location, Key key) {
        RecordView head = viewStoredHead(segment, location);
        if (!head.hasKey(key)) {
            throw segment.reportDamage(Location.getOffset(location));
        }
        return head;
    }

    private boolean matchesLocation(Segment segment, long location) {
        return location
                == Location.encodeLocation(segment.getId(), Location.getOffset(location), headBytes + bodyBytes);
    }

    private RecordView readHead(Segment segment, int offset, int maxRecordBytes) {
        sectorReader.beginRecord();
        copyBytes(segment, offset, reusedBuffer, FIXED_BYTES);
        int storedChecksum = RecordFormat.getHeadChecksum(reusedBuffer, 0);
        headBytes = RecordFormat.getHeadBytes(reusedBuffer, 0);
        bodyBytes = RecordFormat.getBodyBytes(reusedBuffer, 0);
        if (headBytes < FIXED_BYTES
                || bodyBytes < 0
                || (long) headBytes + bodyBytes > maxRecordBytes
                || (long) offset + headBytes + bodyBytes > segment.getData().byteSize()) {
            throw segment.reportDamage(offset);
        }
        headBuffer = headBytes <= reusedBuffer.length ? reusedBuffer : new byte[headBytes];
        copyBytes(segment, offset, headBuffer, headBytes);
        headChecksum = RecordFormat.computeHeadChecksum(headBuffer, 0, headBytes);
        if (storedChecksum != headChecksum && storedChecksum != (headChecksum ^ computeChecksumMask(segment, offset))) {
            throw segment.reportDamage(offset);
        }
        return headView.wrapHead(headBuffer, 0, headBytes);
    }

    private void copyBytes(Segment segment, int offset, byte[] target, int length) {
        if (segment instanceof LogSegment logSegment) {
            sectorReader.copyPayload(logSegment, offset, target, length);
        } else {
            segment.copyBytes(offset, target, length, reusedView);
        }
    }

    /** Never returns 0, which would make a bound record valid everywhere. The function is part of the disk format. */
    private static int computeChecksumMask(Segment segment, int offset) {
        long address = (long) segment.getId() * Location.MAX_SEGMENT_BYTES + offset;
        return (int) ((address * FIBONACCI_MULTIPLIER) >>> Integer.SIZE) | 1;
    }
}
