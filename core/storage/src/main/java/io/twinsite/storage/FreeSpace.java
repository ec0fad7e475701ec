package io.twinsite.storage;

/**
 * The free space of the engine's file system.
 *
 * @param usableBytes the space that the engine can write to now
 * @param isScarce whether freeing space matters more than write amplification and latency
 */
public record FreeSpace(long usableBytes, boolean isScarce) {
    public static final FreeSpace UNLIMITED = new FreeSpace(Long.MAX_VALUE, false);
}
