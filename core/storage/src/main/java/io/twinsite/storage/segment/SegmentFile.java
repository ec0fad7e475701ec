package io.twinsite.storage.segment;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** A segment's file, open for writing by one thread. */
public interface SegmentFile extends Closeable {
    long getSizeBytes() throws IOException;

    /** Writes all remaining bytes of {@code buffer}. */
    void writeBytes(long position, ByteBuffer buffer) throws IOException;

    /** Makes the earlier writes durable. After a failure they may be lost, even if a later call succeeds. */
    void syncData() throws IOException;

    /** Shortens the file if it is longer than {@code sizeBytes}. */
    void truncateTo(long sizeBytes) throws IOException;
}
