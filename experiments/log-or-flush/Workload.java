import java.util.Arrays;
import java.util.SplittableRandom;

/** Draws keys, which are numbers from 0, and body sizes. */
final class Workload {
    /** The midpoints of 20 equally likely ranges of the stored body sizes of {@code twinsite bench}. */
    private static final int[] BODY_BYTES = {
        100, 124, 139, 152, 164, 176, 188, 200, 212, 226, 240, 255, 271, 290, 312, 339, 373, 420, 495, 694
    };

    /** A prime, which spreads the Zipf ranks over the order of the preload. */
    private static final long RANK_MULTIPLIER = 2_654_435_761L;

    private final SplittableRandom random = new SplittableRandom(Settings.SEED);
    private final double[] cumulativeWeights = new double[Settings.ZIPF_EXPONENT == 0 ? 0 : Settings.KEY_COUNT];

    Workload() {
        Arrays.setAll(cumulativeWeights, rank -> Math.pow(rank + 1, -Settings.ZIPF_EXPONENT));
        Arrays.parallelPrefix(cumulativeWeights, Double::sum);
    }

    int drawKey() {
        if (cumulativeWeights.length == 0) {
            return random.nextInt(Settings.KEY_COUNT);
        }
        int result = Arrays.binarySearch(
                cumulativeWeights, random.nextDouble(cumulativeWeights[cumulativeWeights.length - 1]));
        return (int) ((result < 0 ? -result - 1 : result) * RANK_MULTIPLIER % Settings.KEY_COUNT);
    }

    int drawBodyBytes() {
        return BODY_BYTES[random.nextInt(BODY_BYTES.length)];
    }

    /** Returns the key's partition in the high 5 bits of 31, followed by its scan position. */
    static int getScanRank(int key) {
        return (int) ((key * 0x9E3779B97F4A7C15L) >>> 33);
    }
}
