package io.twinsite.storage;

import io.twinsite.model.Key;
import io.twinsite.model.RecordView;
import java.util.Comparator;

/** The order of document scans, identical on every replica: by a 32-bit hash of the key, its position, then by key. */
public final class ScanOrder {
    public static final long START = 0;

    /** One more than the highest position. */
    public static final long END = 1L << Integer.SIZE;

    public static final Comparator<Key> KEY_COMPARATOR =
            Comparator.<Key>comparingLong(ScanOrder::getPosition).thenComparing(Comparator.naturalOrder());

    private static final int FIBONACCI_MULTIPLIER = 0x9E3779B1;

    private ScanOrder() {}

    /** Returns a uniformly distributed value in [START, END). The function is part of the disk format. */
    public static long getPosition(Key key) {
        return toPosition(key.getScanHash());
    }

    public static long getPosition(RecordView record) {
        return toPosition(record.getKeyScanHash());
    }

    private static long toPosition(int scanHash) {
        // A CRC is linear; the multiplication spreads similar keys over the high bits.
        return Integer.toUnsignedLong(scanHash * FIBONACCI_MULTIPLIER);
    }
}
