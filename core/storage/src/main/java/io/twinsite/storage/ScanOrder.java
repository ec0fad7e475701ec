package io.twinsite.storage;

import io.twinsite.model.Key;
import java.util.Comparator;
import java.util.zip.CRC32C;

/** The order of document scans, identical on every replica: by a 32-bit hash of the key, its position, then by key. */
public final class ScanOrder {
    public static final long START = 0;

    /** One more than the highest position. */
    public static final long END = 1L << Integer.SIZE;

    public static final Comparator<Key> KEY_COMPARATOR =
            Comparator.comparingLong(ScanOrder::getPosition).thenComparing(Comparator.naturalOrder());

    private static final int FIBONACCI_MULTIPLIER = 0x9E3779B1;

    private ScanOrder() {}

    /** Returns a uniformly distributed value in [START, END). The function is part of the disk format. */
    public static long getPosition(Key key) {
        var crc = new CRC32C();
        crc.update(key.getBytes());
        // A CRC is linear; the multiplication spreads similar keys over the high bits.
        return Integer.toUnsignedLong((int) crc.getValue() * FIBONACCI_MULTIPLIER);
    }
}
