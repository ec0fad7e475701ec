package io.twinsite.storage.index;

import java.util.LinkedHashSet;
import java.util.OptionalLong;
import java.util.SequencedSet;

/** The scan positions of one partition at which damage was found, until the repair takes them. Thread-safe. */
public final class DamagedPositions {
    /** Urgent positions have the same capacity again, so that they displace no other. */
    private static final int CAPACITY = 1024;

    private final SequencedSet<Long> positions = new LinkedHashSet<>();
    private volatile boolean hasPositions;

    /** Adds a position for which a read waits, ahead of the others. If it does not fit, the scrub reports it later. */
    public synchronized void addUrgentPosition(long position) {
        if (positions.size() < 2 * CAPACITY) {
            positions.addFirst(position);
            hasPositions = true;
        }
    }

    /** Returns false if there is no room for {@code position}. */
    public synchronized boolean addPosition(long position) {
        if (positions.size() >= CAPACITY) {
            return false;
        }
        positions.add(position);
        hasPositions = true;
        return true;
    }

    public synchronized int getCount() {
        return positions.size();
    }

    public OptionalLong pollPosition() {
        return hasPositions ? removeFirstPosition() : OptionalLong.empty();
    }

    private synchronized OptionalLong removeFirstPosition() {
        hasPositions = positions.size() > 1;
        return positions.isEmpty() ? OptionalLong.empty() : OptionalLong.of(positions.removeFirst());
    }
}
