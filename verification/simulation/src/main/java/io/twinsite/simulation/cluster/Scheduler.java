package io.twinsite.simulation.cluster;

import io.twinsite.storage.memory.EventLoop;
import java.util.SortedMap;
import java.util.TreeMap;

/** A run's only source of time and randomness, with its trace hash and coverage counts. */
public final class Scheduler extends EventLoop {
    private final SortedMap<String, Long> coverage = new TreeMap<>();
    private long traceHash;

    public Scheduler(long seed) {
        super(seed);
    }

    /** Mixes an output and its time into the hash by which two runs are compared. */
    public void traceOutput(long outputHash) {
        traceHash = (traceHash * 31 + getNowNanos()) * 31 + outputHash;
    }

    public long getTraceHash() {
        return traceHash;
    }

    /** Counts something that the run exercised. */
    public void addCoverage(String name, long count) {
        coverage.merge(name, count, Long::sum);
    }

    public SortedMap<String, Long> getCoverage() {
        return coverage;
    }
}
