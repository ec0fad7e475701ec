package io.twinsite.bench.workload;

/**
 * The data that a run works on.
 *
 * @param reusesDocuments whether an earlier run may have written the same keys
 */
public record Workload(long seed, KeySpace keys, BodySize bodySize, boolean reusesDocuments) {
    /** Returns the standard workload on unused keys, without locked documents. */
    public static Workload ofStandard(int keysPerSite, long seed) {
        var keys = new KeySpace(
                KeySpace.generatePrefix(),
                keysPerSite,
                KeySpace.computeSharedCount(keysPerSite),
                0,
                KeySpace.STANDARD_ZIPF_EXPONENT);
        return new Workload(seed, keys, BodySize.STANDARD, false);
    }
}
