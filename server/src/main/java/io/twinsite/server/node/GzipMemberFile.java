package io.twinsite.server.node;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;
import java.util.zip.ZipException;

/**
 * Reads the members of a gzip file separately, so that a damaged one hides no other.
 *
 * <p>A header's time field holds a tag that derives from the file's random name. The search for the next member requires
 * it, because a damaged member can contain a document that is a gzip file itself.
 */
final class GzipMemberFile implements AutoCloseable {
    /** The ID, the compression method and the empty flags of a header. */
    private static final int MAGIC = 0x1f8b0800;

    private static final int HEADER_BYTES = 10;
    private static final int TRAILER_BYTES = 8;
    private static final int BUFFER_BYTES = 4096;

    private final FileChannel channel;
    private final long taggedMagic;

    @FunctionalInterface
    interface MemberVisitor {
        /** Returns true if it has read {@code content} to its end. */
        boolean visitContent(InputStream content) throws IOException;
    }

    GzipMemberFile(Path path) throws IOException {
        channel = FileChannel.open(path);
        taggedMagic = computeTaggedMagic(path.toFile().getName());
    }

    /** Writes the tag of {@code fileName} into the header of {@code member}. */
    static void tagMember(byte[] member, String fileName) {
        ByteBuffer.wrap(member).putLong(computeTaggedMagic(fileName));
    }

    private static long computeTaggedMagic(String fileName) {
        return ((long) MAGIC << Integer.SIZE) | Integer.toUnsignedLong(fileName.hashCode());
    }

    PendingSalvageFile.Layout readLayout() throws IOException {
        var intactOffsets = new ArrayList<Long>();
        long sizeBytes = channel.size();
        boolean isDamaged = sizeBytes == 0;
        long offset = 0;
        while (offset < sizeBytes) {
            try {
                visitMember(offset, content -> {
                    content.transferTo(OutputStream.nullOutputStream());
                    return true;
                });
                intactOffsets.add(offset);
                offset = channel.position();
            } catch (IOException _) {
                isDamaged = true;
                offset = findTaggedHeader(offset + 1, sizeBytes);
            }
        }
        return new PendingSalvageFile.Layout(List.copyOf(intactOffsets), isDamaged);
    }

    /** Returns the result of {@code visitor}. If that is true, the checksum is verified and the channel is at the member's end. */
    boolean visitMember(long offset, MemberVisitor visitor) throws IOException {
        if (readBytes(offset, HEADER_BYTES).getInt() != MAGIC) {
            throw new ZipException("damaged gzip member header: offset=" + offset);
        }
        try (var inflater = new Inflater(/* nowrap= */ true)) {
            var checksum = new CRC32();
            var content = new InflaterInputStream(Channels.newInputStream(channel), inflater, BUFFER_BYTES);
            if (!visitor.visitContent(new BufferedInputStream(new CheckedInputStream(content, checksum)))) {
                return false;
            }
            ByteBuffer trailer = readBytes(offset + HEADER_BYTES + inflater.getBytesRead(), TRAILER_BYTES)
                    .order(ByteOrder.LITTLE_ENDIAN);
            if (trailer.getInt() != (int) checksum.getValue() || trailer.getInt() != (int) inflater.getBytesWritten()) {
                throw new ZipException("damaged gzip member content: offset=" + offset);
            }
            return true;
        }
    }

    /** Returns {@code sizeBytes} if no tagged header starts at or after {@code startOffset}. */
    private long findTaggedHeader(long startOffset, long sizeBytes) {
        for (long offset = startOffset; offset < sizeBytes; offset += BUFFER_BYTES - Long.BYTES) {
            try {
                ByteBuffer block = readBytes(offset, (int) Math.min(BUFFER_BYTES, sizeBytes - offset));
                for (int index = 0; index + Long.BYTES <= block.limit(); index++) {
                    if (block.getLong(index) == taggedMagic) {
                        return offset + index;
                    }
                }
            } catch (IOException _) {
                // The search continues behind an unreadable sector.
            }
        }
        return sizeBytes;
    }

    private ByteBuffer readBytes(long offset, int byteCount) throws IOException {
        byte[] bytes = Channels.newInputStream(channel.position(offset)).readNBytes(byteCount);
        if (bytes.length < byteCount) {
            throw new ZipException("truncated gzip member: offset=" + offset);
        }
        return ByteBuffer.wrap(bytes);
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
