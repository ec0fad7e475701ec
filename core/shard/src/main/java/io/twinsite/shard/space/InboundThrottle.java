package io.twinsite.shard.space;

/** Slows one partition's inbound stream while the disks of its replicas are nearly full. */
public interface InboundThrottle {
    InboundThrottle NONE = () -> false;

    /** Returns whether the next message must wait. That ends within seconds, even if no space is freed. */
    boolean mustWait();

    default void recordCost(long costBytes) {}
}
