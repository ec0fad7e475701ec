package io.twinsite.replicator.api;

/** Carries frames to the shard with a {@link LinkAddress} at the other site. May drop, duplicate, delay or reorder them. */
@FunctionalInterface
public interface LinkTransport {
    void send(int remoteAddress, byte[] frame);
}
