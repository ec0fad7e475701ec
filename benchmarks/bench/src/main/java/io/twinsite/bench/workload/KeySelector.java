package io.twinsite.bench.workload;

import static io.twinsite.model.Site.EAST;

import io.twinsite.model.Site;
import io.twinsite.tools.Share;
import java.util.SplittableRandom;
import java.util.function.DoubleUnaryOperator;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;

/**
 * Chooses the keys that one worker accesses at one site.
 *
 * <p>In the standard mix, the worker's selectors at the two sites write the same block of shared keys during each
 * second, in different orders. So the two writes to a key are up to a second apart, and only some of them conflict.
 */
public final class KeySelector {
    private static final double SHARED_FRACTION = 0.04;

    /** A prime above every block size, so that multiplying by it permutes a block. */
    private static final long PERMUTATION_FACTOR = 2_654_435_761L;

    private static final int RANKS_PER_INTEGRATION_STEP = 1_000;

    private final KeySpace keys;
    private final Mix mix;
    private final Site site;
    private final Share worker;
    private final SplittableRandom random;
    private final DiscreteSampler ownRanks;
    private final DiscreteSampler sharedRanks;
    private final double writesPerSecond;
    private final long blockSize;
    private long writeCount;
    private long sharedWriteCount;

    /** Creates the selector of {@code worker}, where all workers together send {@code siteRate} writes per second. */
    public KeySelector(KeySpace keys, Mix mix, Site site, double siteRate, Share worker, SplittableRandom random) {
        this.keys = keys;
        this.mix = mix;
        this.site = site;
        this.worker = worker;
        this.random = random;
        this.ownRanks =
                RejectionInversionZipfSampler.of(random::nextLong, Math.max(1, keys.ownCount()), keys.zipfExponent());
        this.sharedRanks = RejectionInversionZipfSampler.of(random::nextLong, keys.sharedCount(), keys.zipfExponent());
        this.writesPerSecond = siteRate / worker.count();
        this.blockSize = Math.max(1, Math.round(computeSharedKeysPerSecond(keys, siteRate) / worker.count()));
    }

    public int selectReadKey() {
        return mix == Mix.CONTENDED ? selectWriteKey() : selectOwnKey();
    }

    public int selectWriteKey() {
        return switch (mix) {
            case STANDARD ->
                sharedWriteCount * writesPerSecond <= (double) writeCount++ * blockSize
                        ? selectBlockKey()
                        : selectOwnKey();
            case UPSERT ->
                random.nextDouble() < SHARED_FRACTION ? keys.getSharedIndex(sharedRanks.sample() - 1) : selectOwnKey();
            case IMPORT, READ -> selectOwnKey();
            case SHARED, CONTENDED -> keys.getSharedIndex(random.nextInt(keys.sharedCount()));
        };
    }

    private int selectOwnKey() {
        return keys.getOwnIndex(site, ownRanks.sample() - 1);
    }

    private int selectBlockKey() {
        long block = sharedWriteCount / blockSize;
        long position = sharedWriteCount++ % blockSize;
        long offset = site == EAST ? position : (position * PERMUTATION_FACTOR + block) % blockSize;
        long rank = (block * blockSize + offset) * worker.count() + worker.index();
        return keys.getSharedIndex((int) (rank % keys.sharedCount()));
    }

    /** Solves shared / (shared + distinct own keys of both sites) = 4%. One refinement is within 1% of the solution. */
    private static double computeSharedKeysPerSecond(KeySpace keys, double siteRate) {
        double sharedPerOwnKey = 2 * SHARED_FRACTION / (1 - SHARED_FRACTION);
        double estimate = sharedPerOwnKey * estimateDistinctOwnKeys(keys, siteRate);
        return sharedPerOwnKey * estimateDistinctOwnKeys(keys, siteRate - estimate);
    }

    private static double estimateDistinctOwnKeys(KeySpace keys, double sampleCount) {
        double totalWeight = sumOverWeights(keys, weight -> weight);
        return sumOverWeights(keys, weight -> -Math.expm1(-sampleCount * weight / totalWeight));
    }

    private static double sumOverWeights(KeySpace keys, DoubleUnaryOperator term) {
        double sum = 0;
        int step;
        for (int rank = 1; rank <= keys.ownCount(); rank += step) {
            step = Math.ceilDiv(rank, RANKS_PER_INTEGRATION_STEP);
            sum += step * term.applyAsDouble(Math.pow(rank, -keys.zipfExponent()));
        }
        return sum;
    }
}
