package io.twinsite.storage.changes;

import org.jspecify.annotations.Nullable;

/** The records of adjacent blocks. They are in memory until after their flush, and in a file if that write succeeded. */
final class BlockPage {
    /** Only the shard's thread changes it. It becomes null after {@link #file} is final. */
    byte @Nullable [] buffer;

    int sizeBytes;

    @Nullable
    BlockFile file;

    long filePosition;

    boolean isLost() {
        return buffer == null && (file == null || file.isDeleted);
    }
}
