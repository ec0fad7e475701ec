package io.twinsite.replicator.api;

/** Carries frames to the same shard of a node at the other site. May drop, duplicate, delay or reorder them. */
@FunctionalInterface
public interface LinkTransport {
    void send(int remoteNode, byte[] frame);
}
