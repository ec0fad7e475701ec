package io.twinsite.replicator.api;

/** Carries frames to the shard with a {@link LinkAddress} at the other site. May drop, duplicate, delay or reorder them. */
@FunctionalInterface
public interface LinkTransport {
    /** Sends the first {@code length} bytes. Must not retain or modify {@code buffer}. */
    void send(int remoteAddress, byte[] buffer, int length);
}
