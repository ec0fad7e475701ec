package io.twinsite.storage.keyvalue;

import static java.math.BigInteger.ONE;

import io.twinsite.storage.KeyRange;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.function.Predicate;

/**
 * Finds the key at which a scan can continue after damage. RocksDB's iterators cannot skip a damaged block or blob, so
 * this treats keys as numbers, and seeks by exponential and binary search. An imprecise result only skips more keys.
 */
final class DamageSearch {
    private static final int MIN_WIDTH_BYTES = 64;
    private static final int MIN_STEP_DEPTH_BYTES = 2;

    private final byte[] fromKey;
    private final Predicate<KeyRange> canSeek;
    private final KeySpace space;
    private final boolean hasSequenceKeys;
    private final int widthBytes;
    private final BigInteger endNumber;
    private final BigInteger firstStep;

    /** {@code canSeek} tells whether a range's first record, if it has one, is readable. */
    DamageSearch(byte[] fromKey, Predicate<KeyRange> canSeek) {
        this.fromKey = fromKey;
        this.canSeek = canSeek;
        space = KeySpace.ofKey(fromKey);
        hasSequenceKeys = space.spaceId() == KeySpace.MUTATIONS;
        int depthBytes = Math.max(MIN_STEP_DEPTH_BYTES, KeySpace.getSuffix(fromKey).length);
        widthBytes = hasSequenceKeys ? Long.BYTES : Math.max(MIN_WIDTH_BYTES, depthBytes + Long.BYTES);
        endNumber = ONE.shiftLeft(widthBytes * Byte.SIZE - (hasSequenceKeys ? 1 : 0));
        firstStep = hasSequenceKeys ? ONE : ONE.shiftLeft((widthBytes - depthBytes) * Byte.SIZE);
    }

    /** Returns a key above {@code fromKey} and the first damage after it, at most the end of the key space. */
    byte[] findEndOfDamage() {
        var start = new BigInteger(1, Arrays.copyOf(KeySpace.getSuffix(fromKey), widthBytes));
        BigInteger afterDamage =
                findNumber(start.add(ONE), number -> !canSeek.test(new KeyRange(fromKey, toKey(number))));
        return toKey(findNumber(
                afterDamage, number -> canSeek.test(new KeyRange(toKey(number), toKey(number.add(ONE))))));
    }

    /** Returns a low number from {@code start} on that passes {@code test}, or else {@link #endNumber}. */
    private BigInteger findNumber(BigInteger start, Predicate<BigInteger> test) {
        BigInteger failed = start.subtract(ONE);
        BigInteger passed = start;
        for (BigInteger step = firstStep;
                passed.compareTo(endNumber) < 0 && !test.test(passed);
                step = step.shiftLeft(1)) {
            failed = passed;
            passed = passed.add(step).min(endNumber.subtract(ONE)).max(failed.add(ONE));
        }
        while (passed.subtract(failed).compareTo(ONE) > 0) {
            BigInteger middle = failed.add(passed).shiftRight(1);
            if (test.test(middle)) {
                passed = middle;
            } else {
                failed = middle;
            }
        }
        return passed;
    }

    /** Returns the lowest key that has {@code number}. */
    private byte[] toKey(BigInteger number) {
        if (number.compareTo(endNumber) >= 0) {
            return space.getEndKey();
        }
        if (hasSequenceKeys) {
            return space.createKey(number.longValueExact());
        }
        // The added bit preserves the leading zeros, in a byte of its own.
        BigInteger marked = number.add(endNumber);
        return space.createKey(
                Arrays.copyOfRange(marked.toByteArray(), 1, 1 + widthBytes - marked.getLowestSetBit() / Byte.SIZE));
    }
}
