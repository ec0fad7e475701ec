package io.twinsite.shard.routing;

import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;

/** The nodes of this site to which clients must stay connected even if they lead nothing. Thread-safe. */
public final class RetainedNodes {
    private final ConcurrentMap<Integer, Integer> leaseCountsByNode = new ConcurrentHashMap<>();
    private final Runnable releaseListener;

    RetainedNodes(Runnable releaseListener) {
        this.releaseListener = releaseListener;
    }

    public boolean containsNode(int nodeNumber) {
        return leaseCountsByNode.containsKey(nodeNumber);
    }

    public boolean isEmpty() {
        return leaseCountsByNode.isEmpty();
    }

    /** Retains a node until a matching {@link #removeLease}. Each shard holds its own leases. */
    public void addLease(int nodeNumber) {
        leaseCountsByNode.merge(nodeNumber, 1, Integer::sum);
    }

    public void removeLease(int nodeNumber) {
        if (leaseCountsByNode.computeIfPresent(nodeNumber, (_, count) -> count == 1 ? null : count - 1) == null) {
            releaseListener.run();
        }
    }
}
