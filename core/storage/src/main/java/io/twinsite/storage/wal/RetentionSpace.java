package io.twinsite.storage.wal;

/**
 * The measurements of the disk that limit how far the log may grow for replicas that are behind.
 *
 * @param spareBytes the free space that the log may share with the engine; not positive on a nearly full disk
 * @param engineBytes the size of the engine, which bounds that of the snapshots that a longer log would avoid
 */
public record RetentionSpace(long spareBytes, long engineBytes) {
    /** Applies until the first measurement, so that a restart discards nothing. */
    static final RetentionSpace UNLIMITED = new RetentionSpace(Long.MAX_VALUE, Long.MAX_VALUE);
}
