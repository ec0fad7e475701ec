package io.twinsite.shard.placement;

/** What the planner knows about one node. */
public record PlacementNode(String rack, Availability availability) {
    /** Whether a node gains, keeps or loses replicas. */
    public enum Availability {
        AVAILABLE,
        /** Keeps its replicas and gains none, because it is expected back. */
        UNREACHABLE,
        /** Loses its replicas, because it is dead or is being removed. */
        EVACUATING
    }
}
