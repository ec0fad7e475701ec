package io.twinsite.server.http;

import io.twinsite.model.Limits;
import io.twinsite.server.buffer.BufferBudget;
import java.time.Duration;

/**
 * The bounds on what clients can make one node hold.
 *
 * @param poolBytes the total size of the bodies in memory, beyond each connection's {@link #PRIVATE_BYTES}
 * @param transferTimeout the time in which a client must send its next request, a body, or receive a response
 */
public record HttpLimits(int maxConnectionCount, long poolBytes, Duration transferTimeout) {
    /** Holds the response to any write, so a write that took effect is never answered as overloaded. */
    public static final int PRIVATE_BYTES = 16 << 10;

    private static final int MAX_CONNECTION_COUNT = 10_000;
    private static final Duration TRANSFER_TIMEOUT = Duration.ofMinutes(2);

    public static HttpLimits createDefault() {
        return new HttpLimits(
                MAX_CONNECTION_COUNT, BufferBudget.computePoolBytes(2L * Limits.MAX_BODY_BYTES), TRANSFER_TIMEOUT);
    }

    BufferBudget createBudget() {
        return new BufferBudget(poolBytes, PRIVATE_BYTES, poolBytes + PRIVATE_BYTES);
    }
}
