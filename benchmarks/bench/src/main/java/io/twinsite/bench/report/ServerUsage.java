package io.twinsite.bench.report;

/**
 * What the nodes reported during a load. CPU time and link bytes are sums over all nodes; the peaks are sampled.
 *
 * @param peakLagMillis the age of the oldest unacknowledged write, which includes the link's round trip
 * @param peakHeapBytes the highest heap use of any one node, garbage included
 */
public record ServerUsage(
        long cpuMillis,
        long linkBytes,
        long peakLagMillis,
        long peakBacklogCount,
        long peakLockCount,
        long peakHeapBytes) {
    public static final ServerUsage NONE = new ServerUsage(0, 0, 0, 0, 0, 0);

    public ServerUsage mergeWith(ServerUsage other) {
        return new ServerUsage(
                cpuMillis + other.cpuMillis,
                linkBytes + other.linkBytes,
                Math.max(peakLagMillis, other.peakLagMillis),
                Math.max(peakBacklogCount, other.peakBacklogCount),
                Math.max(peakLockCount, other.peakLockCount),
                Math.max(peakHeapBytes, other.peakHeapBytes));
    }
}
