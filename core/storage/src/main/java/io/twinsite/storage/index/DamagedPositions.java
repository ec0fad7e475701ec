package io.twinsite.storage.index;

import java.util.LinkedHashSet;
import java.util.OptionalLong;
import java.util.SequencedSet;

/** The scan positions of one partition at which damage was found, until the repair takes them. Thread-safe. */
public final class DamagedPositions {
    /** A position that does not fit is reported again when its segment is next evacuated, or by the next read. */
    private static final int CAPACITY = 1024;

    private final SequencedSet<Long> positions = new LinkedHashSet<>();
    private volatile boolean hasPositions;

    /** Adds a position for which a read waits, ahead of the others. */
    public synchronized void addUrgentPosition(long position) {
        positions.addFirst(position);
        limitSize();
    }

    public synchronized void addPosition(long position) {
        positions.add(position);
        limitSize();
    }

    public OptionalLong pollPosition() {
        return hasPositions ? removeFirstPosition() : OptionalLong.empty();
    }

    private synchronized OptionalLong removeFirstPosition() {
        hasPositions = positions.size() > 1;
        return positions.isEmpty() ? OptionalLong.empty() : OptionalLong.of(positions.removeFirst());
    }

    private void limitSize() {
        hasPositions = true;
        if (positions.size() > CAPACITY) {
            positions.removeLast();
        }
    }
}
