package io.twinsite.bench.workload;

import static io.twinsite.model.Site.EAST;
import static io.twinsite.model.Site.WEST;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinsite.model.Site;
import java.util.concurrent.ThreadLocalRandom;

/**
 * One client's keys. A key is the prefix followed by an index. The indexes cover, in this order: east's own keys,
 * west's own keys, the keys that both sites write, and the keys that are locked.
 *
 * @param ownCount the own keys of each site
 * @param zipfExponent the skew of the accesses to own keys; 0 is uniform
 */
public record KeySpace(String prefix, int ownCount, int sharedCount, int lockedCount, double zipfExponent) {
    public static final double STANDARD_ZIPF_EXPONENT = 0.99;

    private static final int MAX_COUNT = 500_000_000;
    private static final int MAX_PREFIX_BYTES = 200;
    private static final int OWN_KEYS_PER_SHARED_KEY = 10;

    public KeySpace {
        validateCount("keys", ownCount, 0);
        validateCount("shared_keys", sharedCount, 1);
        validateCount("locked_keys", lockedCount, 0);
        if (!(zipfExponent >= 0) || prefix.getBytes(UTF_8).length > MAX_PREFIX_BYTES) {
            throw new IllegalArgumentException(
                    "zipf must not be negative, and key_prefix must not exceed %d bytes: zipf=%s, key_prefix=%s"
                            .formatted(MAX_PREFIX_BYTES, zipfExponent, prefix));
        }
    }

    /** Returns a prefix that no earlier run has used, even with the same seed. */
    public static String generatePrefix() {
        return "bench-%08x:".formatted(ThreadLocalRandom.current().nextInt());
    }

    public static int computeSharedCount(int ownCount) {
        return Math.ceilDiv(ownCount, OWN_KEYS_PER_SHARED_KEY);
    }

    public int getTotalCount() {
        return getLockedIndex(lockedCount);
    }

    public int getOwnIndex(Site site, int rank) {
        return site == EAST ? rank : ownCount + rank;
    }

    public int getSharedIndex(int rank) {
        return 2 * ownCount + rank;
    }

    public int getLockedIndex(int rank) {
        return getSharedIndex(sharedCount) + rank;
    }

    /** Markers follow the documents that {@link #getTotalCount} counts, and are not preloaded. */
    public int getMarkerIndex(Site site, int rank) {
        return getTotalCount() + 2 * rank + (site == EAST ? 0 : 1);
    }

    /** Returns the site that preloads a key, and that locks it if it is a locked key. */
    public Site getHomeSite(int index) {
        boolean isEast = index < getSharedIndex(0) ? index < ownCount : index % 2 == 0;
        return isEast ? EAST : WEST;
    }

    public String formatKey(int index) {
        return prefix + index;
    }

    public int parseIndex(String key) {
        return Integer.parseInt(key.substring(prefix.length()));
    }

    private static void validateCount(String name, int count, int minimum) {
        if (count < minimum || count > MAX_COUNT) {
            throw new IllegalArgumentException(
                    "%s per client must be in [%d, %d]: %s=%d".formatted(name, minimum, MAX_COUNT, name, count));
        }
    }
}
