package io.twinsite.server.shard;

import io.twinsite.raft.link.ShardLoad;
import io.twinsite.shard.Shard;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the leaderships that a shard has handed over because of overload, at most once a minute. */
final class SheddingLog {
    static final long INTERVAL_SECONDS = 1;
    private static final Logger LOG = LoggerFactory.getLogger(SheddingLog.class);

    /** A site with unequal hosts rebalances all the time when it is near saturation. */
    private static final int QUIET_CALL_COUNT = 60;

    private long loggedCount;
    private int remainingQuietCallCount;

    void logNewTransfers(Shard shard) {
        long count = shard.getRaft().getSheddingCount();
        if (remainingQuietCallCount > 0) {
            remainingQuietCallCount--;
        } else if (count > loggedCount) {
            remainingQuietCallCount = QUIET_CALL_COUNT;
            ShardLoad load = shard.getRaft().getLoad();
            LOG.warn(
                    "the shard is overloaded, and hands over leaderships: transfer_count={}, delay_ms={}, operations_per_second={}",
                    count - loggedCount,
                    load.delayMillis(),
                    load.operationsPerSecond());
            loggedCount = count;
        }
    }
}
