package io.twinsite.tools.kv;

/**
 * Bounds the client's monotonic clock minus a node's. The fastest request and the fastest response so far set the bounds,
 * so they stay narrow after the client or its network has become slow.
 */
final class NodeClockOffset {
    /** The clocks may drift apart by 100 ppm. */
    private static final long DRIFT_DIVISOR = 10_000;

    private boolean hasSample;
    private long sampleNanos;
    private long minOffsetNanos;
    private long maxOffsetNanos;

    /** {@code sendNanos} and {@code receiveNanos} are the client's times, and the other two the node's. */
    ServerTimes convertTimes(long sendNanos, long arrivalNanos, long completionNanos, long receiveNanos) {
        long driftNanos = (receiveNanos - sampleNanos) / DRIFT_DIVISOR;
        minOffsetNanos = Math.max(minOffsetNanos - driftNanos, sendNanos - arrivalNanos);
        maxOffsetNanos = Math.min(maxOffsetNanos + driftNanos, receiveNanos - completionNanos);
        if (!hasSample || minOffsetNanos > maxOffsetNanos) {
            // Bounds that contradict this sample come from before a suspension or a faster drift.
            minOffsetNanos = sendNanos - arrivalNanos;
            maxOffsetNanos = receiveNanos - completionNanos;
        }
        hasSample = true;
        sampleNanos = receiveNanos;
        return new ServerTimes(
                arrivalNanos + minOffsetNanos, completionNanos + maxOffsetNanos, maxOffsetNanos - minOffsetNanos);
    }
}
