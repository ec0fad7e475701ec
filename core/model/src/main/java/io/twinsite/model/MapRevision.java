package io.twinsite.model;

import java.util.Comparator;

/** The {@code revEpoch} and {@code rev} of a cluster map, ordered as the SDKs order them. */
public record MapRevision(long epoch, long counter) implements Comparable<MapRevision> {
    /** The only epoch of releases 0.1.0 and 0.1.1. */
    public static final long FIRST_EPOCH = 1;

    /** Lower than the revision of any map. */
    public static final MapRevision NONE = new MapRevision(0, 0);

    private static final Comparator<MapRevision> ORDER =
            Comparator.comparingLong(MapRevision::epoch).thenComparingLong(MapRevision::counter);

    public boolean isNewerThan(MapRevision other) {
        return compareTo(other) > 0;
    }

    @Override
    public int compareTo(MapRevision other) {
        return ORDER.compare(this, other);
    }
}
