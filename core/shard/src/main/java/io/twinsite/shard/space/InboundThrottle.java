package io.twinsite.shard.space;

/** Slows one partition's inbound stream while the disks of its replicas are nearly full. */
public interface InboundThrottle {
    InboundThrottle NONE = () -> false;

    /** Returns whether the next message must wait. That ends within seconds, even if no space is freed. */
    boolean mustWait();

    /** Returns whether a large message of {@code sizeBytes} must wait, although {@link #mustWait} is false. */
    default boolean mustDelayMessage(long sizeBytes) {
        return false;
    }

    default void recordCost(long costBytes) {}
}
