package io.twinsite.partition.shard;

/** A node's running time and what both sites' clocks say about it (rule 8). All values are epoch nanoseconds. */
@FunctionalInterface
public interface SiteTime {
    /** Returns the running time, which dates writes and conflict records. */
    long getNanos();

    /** Returns whether both sites' times agree with the running time. Only then may a hybrid clock go backward. */
    default boolean isConfirmed() {
        return false;
    }

    /** Returns a time that both sites have reached, or 0 while purges must stop. */
    default long getPurgeNanos() {
        return getNanos();
    }
}
