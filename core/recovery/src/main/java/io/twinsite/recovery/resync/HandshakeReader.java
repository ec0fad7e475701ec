package io.twinsite.recovery.resync;

import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.storage.CorruptionException;
import io.twinsite.storage.PendingLoads;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads the rows that one stream's handshake needs, without blocking the shard. */
public final class HandshakeReader {
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private final LeaderState state;
    private final PendingLoads loads = new PendingLoads();
    private long handshakeCount;

    public HandshakeReader(LeaderState state) {
        this.state = state;
    }

    /** Cancels the retries of earlier handshakes, whose sessions it replaces, and returns the new handshake's number. */
    public long startHandshake() {
        return ++handshakeCount;
    }

    /** Returns the result of {@code read}, or null if its rows are loading or damaged. */
    public <T> @Nullable T tryRead(Supplier<T> read) {
        try {
            return loads.tryRead(state.getContext().getStorage(), read);
        } catch (CorruptionException damage) {
            state.reportDamage(damage);
            return null;
        }
    }

    /** Runs {@code retry} after a delay, unless another handshake has started by then. */
    public void scheduleRetry(long handshakeNumber, Runnable retry) {
        state.startTimer(POLL_INTERVAL_NANOS, () -> {
            if (handshakeNumber == handshakeCount) {
                retry.run();
            }
        });
    }
}
