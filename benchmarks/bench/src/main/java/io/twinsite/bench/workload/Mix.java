package io.twinsite.bench.workload;

import io.twinsite.bench.history.OperationType;
import java.util.random.RandomGenerator;

/** The proportions of operations, and the way in which the sites share keys. A conditional update reads first. */
public enum Mix {
    /** 4% of each second's documents are written at both sites. There is one read per four writes in total. */
    STANDARD(0.10, 0.01, 0.15),
    /** Only upserts, 4% of them to shared keys: the workload of the Cassandra comparison. */
    UPSERT(0, 0, 0),
    /** Only upserts of own keys, and their imports: the writes that need no read from disk. */
    IMPORT(0, 0, 0),
    /** Like {@link #IMPORT}, with one read per write. */
    READ(0, 0, 1),
    /** Only upserts of uniformly chosen shared keys. */
    SHARED(0, 0, 0),
    /** Every operation goes to a uniformly chosen shared key. */
    CONTENDED(0.10, 0.05, 0.15);

    private final double conditionalFraction;
    private final double deleteFraction;
    private final double extraReadsPerWrite;

    Mix(double conditionalFraction, double deleteFraction, double extraReadsPerWrite) {
        this.conditionalFraction = conditionalFraction;
        this.deleteFraction = deleteFraction;
        this.extraReadsPerWrite = extraReadsPerWrite;
    }

    public OperationType sampleWriteType(RandomGenerator random) {
        double sample = random.nextDouble();
        if (sample < conditionalFraction) {
            return OperationType.REPLACE;
        }
        return sample < conditionalFraction + deleteFraction ? OperationType.DELETE : OperationType.UPSERT;
    }

    public boolean hasLocks() {
        return this == STANDARD || this == CONTENDED;
    }

    public double getExtraReadsPerWrite() {
        return extraReadsPerWrite;
    }
}
