package io.twinsite.storage.changes;

import org.jspecify.annotations.Nullable;

/** A file to which one shard appends its flushes. The monitor of {@link ChangeFiles} guards the other mutable fields. */
final class BlockFile {
    final String name;
    final long createdNanos;
    volatile boolean isDeleted;

    long sizeBytes;
    int blockCount;
    long lastWriteNanos;
    boolean isBeingWritten;

    /** Until then, this file and those written after its creation do not expire. */
    long holdEndNanos;

    /** When the reads began to fail for a cause other than damage; null after a successful one. */
    @Nullable
    Long firstReadFailureNanos;

    BlockFile(String name, long createdNanos) {
        this.name = name;
        this.createdNanos = createdNanos;
        this.lastWriteNanos = createdNanos;
    }
}
