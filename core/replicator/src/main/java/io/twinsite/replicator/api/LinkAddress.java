package io.twinsite.replicator.api;

/** Packs a node's number at the other site and the index of one of its shards into an {@code int}. */
public final class LinkAddress {
    public static final int UNKNOWN = 0;

    private static final int NODE_BITS = 16;

    private LinkAddress() {}

    public static int packAddress(int nodeNumber, int shardIndex) {
        return shardIndex << NODE_BITS | nodeNumber;
    }

    public static int getNodeNumber(int address) {
        return address & ((1 << NODE_BITS) - 1);
    }

    public static int getShardIndex(int address) {
        return address >>> NODE_BITS;
    }
}
