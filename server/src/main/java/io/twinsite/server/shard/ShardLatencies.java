package io.twinsite.server.shard;

import static java.util.Objects.requireNonNull;

import io.twinsite.model.LatencyHistogram;
import io.twinsite.shard.Shard;
import java.util.EnumMap;
import java.util.Map;

/** One shard's latency histograms, which only its thread records. */
public final class ShardLatencies {
    /** What a histogram times. The queue, load and commit times of a write add up to its request time. */
    public enum Stage {
        READ_REQUEST("From a decoded KV read to its response."),
        EDIT_REQUEST("From a decoded KV attribute edit, such as an import, to its response."),
        WRITE_REQUEST("From a decoded KV put or delete to its response."),
        WRITE_QUEUE("The part of a write's request time until its shard's thread takes it."),
        WRITE_LOAD("The part of a write's request time in which it waits for admission and for its document."),
        ADMISSION_QUEUE("The wait of each request that its shard could not start at once."),
        WRITE_COMMIT("The rest of a write's request time: any wait for a lock, the proposal and a majority's syncs."),
        LOCK_DRAIN("From a lock's release or expiry until the last write of its queue is proposed."),
        SHARD_TURN("From the first input of a shard's turn to the end of its flush."),
        SHARD_WAKE_UP("From the end of a write-ahead log sync until the shard's thread handles it."),
        LATE_ROUND("The wait of a partition's replication round that was late, and so went to the spare follower."),
        STREAM("From the commit of a sampled write until the other site's acknowledgement arrives.");

        private final String description;

        Stage(String description) {
            this.description = description;
        }

        public String getDescription() {
            return description;
        }
    }

    private final Map<Stage, LatencyHistogram> histograms = new EnumMap<>(Stage.class);

    ShardLatencies(Shard shard) {
        histograms.put(Stage.STREAM, shard.getReplicator().getStreamLatency());
        histograms.put(Stage.ADMISSION_QUEUE, shard.getAdmission().getDelays());
        histograms.put(Stage.LATE_ROUND, shard.getRaft().getLateRoundTimes());
        histograms.put(Stage.LOCK_DRAIN, shard.getStoreContext().getDrainTimes());
        for (Stage stage : Stage.values()) {
            histograms.computeIfAbsent(stage, _ -> new LatencyHistogram());
        }
    }

    public LatencyHistogram getHistogram(Stage stage) {
        return requireNonNull(histograms.get(stage));
    }

    void recordNanos(Stage stage, long nanos) {
        getHistogram(stage).recordNanos(nanos);
    }
}
