package io.twinsite.storage.changes;

import java.time.Duration;

/**
 * Decides which files of changes a node keeps.
 *
 * @param period the time for which a file is kept after its last write, while the disk has room
 * @param minBytes the total size up to which files are kept, whatever their age and the free space
 * @param fileBytes the size at which a shard starts another file
 * @param maxBlockCount bounds the index in the heap, which takes about 70 bytes for each block
 */
public record ChangeRetention(Duration period, long minBytes, int fileBytes, int maxBlockCount) {
    public static ChangeRetention createDefault(int shardCount) {
        return new ChangeRetention(Duration.ofMinutes(15), shardCount * (16L << 20), 8 << 20, 750_000);
    }
}
