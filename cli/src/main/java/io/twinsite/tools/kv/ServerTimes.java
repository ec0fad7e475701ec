package io.twinsite.tools.kv;

/**
 * Bounds the time for which a node had a request, in the client's {@link System#nanoTime}.
 *
 * @param arrivalNanos the node read the request no earlier
 * @param completionNanos the node had the result no later
 * @param errorNanos the distances of both bounds from the true times, together
 */
public record ServerTimes(long arrivalNanos, long completionNanos, long errorNanos) {}
