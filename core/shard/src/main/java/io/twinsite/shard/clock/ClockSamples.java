package io.twinsite.shard.clock;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * The latest reading of one kind of clock from each node of one site. A reading is kept as its offset from the local
 * monotonic clock, so it advances without another message.
 */
final class ClockSamples {
    static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(10);

    private record Sample(long offsetNanos, long receivedNanos) {}

    private final long boundNanos;
    private final Map<Integer, Sample> samplesByNode = new TreeMap<>();
    private List<Integer> memberNumbers = List.of();

    ClockSamples(long boundNanos) {
        this.boundNanos = boundNanos;
    }

    void setMembers(List<Integer> newMemberNumbers) {
        memberNumbers = newMemberNumbers;
        samplesByNode.keySet().retainAll(memberNumbers);
    }

    void recordReading(int nodeNumber, long readingNanos, long monotonicNanos) {
        if (memberNumbers.contains(nodeNumber)) {
            samplesByNode.put(nodeNumber, new Sample(readingNanos - monotonicNanos, monotonicNanos));
        }
    }

    void removeExpiredSamples(long monotonicNanos) {
        samplesByNode.values().removeIf(sample -> monotonicNanos - sample.receivedNanos() > EXPIRY_NANOS);
    }

    /** Returns whether a majority of the members has a sample, whatever their values. */
    boolean hasQuorum() {
        return samplesByNode.size() >= getMajorityCount();
    }

    /** Returns the offset on which a majority of the members agree. */
    OptionalLong findMajorityOffset(long preferredOffsetNanos) {
        return findAgreedOffset(getMajorityCount(), preferredOffsetNanos);
    }

    /**
     * Returns the median of the largest group of at least {@code minCount} samples within the bound of each other. Of
     * equally large groups, and between two medians, the value nearest to {@code preferredOffsetNanos} counts.
     */
    OptionalLong findAgreedOffset(int minCount, long preferredOffsetNanos) {
        long[] differences = samplesByNode.values().stream()
                .mapToLong(sample -> sample.offsetNanos() - preferredOffsetNanos)
                .sorted()
                .toArray();
        int bestCount = 0;
        long bestMedian = 0;
        for (int first = 0, last = 0; last < differences.length; last++) {
            while (differences[last] - differences[first] > boundNanos) {
                first++;
            }
            int count = last - first + 1;
            long median = Math.clamp(0L, differences[(first + last) / 2], differences[(first + last + 1) / 2]);
            if (count > bestCount || (count == bestCount && Math.abs(median) < Math.abs(bestMedian))) {
                bestCount = count;
                bestMedian = median;
            }
        }
        return bestCount >= minCount ? OptionalLong.of(preferredOffsetNanos + bestMedian) : OptionalLong.empty();
    }

    private int getMajorityCount() {
        return memberNumbers.size() / 2 + 1;
    }
}
