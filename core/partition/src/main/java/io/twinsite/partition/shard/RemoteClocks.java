package io.twinsite.partition.shard;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The monotonic clocks of the other site's nodes, which keep running while this site has no power. */
public final class RemoteClocks {
    /** Two machines' monotonic clocks differ in rate by less than this fraction. chrony slews by at most 1/12. */
    public static final int MAX_DRIFT_DIVISOR = 10;

    private final Map<Integer, Sample> samplesByNode = new HashMap<>();
    private @Nullable Sample latestSample;
    private long unreachedCount;

    /** A value of the monotonic clock with {@code bootId}. */
    public record Reading(long bootId, long nanos) {
        public static Reading readFrom(ByteReader reader) {
            return new Reading(reader.readLong(), reader.readLong());
        }

        public void writeTo(ByteWriter writer) {
            writer.writeLong(bootId);
            writer.writeLong(nanos);
        }
    }

    private record Sample(Reading reading, long requestNanos) {}

    /** Records a reading that its node took after the local monotonic time {@code requestNanos}. */
    public void recordReading(int nodeNumber, Reading reading, long requestNanos) {
        var sample = new Sample(reading, requestNanos);
        samplesByNode.put(nodeNumber, sample);
        if (latestSample == null || requestNanos >= latestSample.requestNanos()) {
            latestSample = sample;
        }
    }

    /** Returns a reading that occurs no earlier than the local monotonic time {@code deadlineNanos}, or null. */
    public @Nullable Reading convertDeadline(long deadlineNanos) {
        if (latestSample == null) {
            return null;
        }
        long intervalNanos = deadlineNanos - latestSample.requestNanos();
        var reading = latestSample.reading();
        return new Reading(reading.bootId(), reading.nanos() + intervalNanos + intervalNanos / MAX_DRIFT_DIVISOR);
    }

    /** Returns whether a node has reported {@code deadline} or a later reading of that clock. */
    public boolean hasReached(Reading deadline) {
        for (Sample sample : samplesByNode.values()) {
            if (sample.reading().bootId() == deadline.bootId()
                    && sample.reading().nanos() >= deadline.nanos()) {
                return true;
            }
        }
        unreachedCount++;
        return false;
    }

    /** Returns how often {@link #hasReached} has returned false. Only such a caller needs the readings of all nodes. */
    public long getUnreachedCount() {
        return unreachedCount;
    }
}
