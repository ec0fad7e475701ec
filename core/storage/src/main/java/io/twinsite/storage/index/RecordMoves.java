package io.twinsite.storage.index;

import io.twinsite.storage.segment.Location;
import java.util.Arrays;

/**
 * Records of one partition that garbage collection moves if they are live. They are kept in one array, because a
 * compaction holds them for seconds, and an object for each would lengthen every young collection.
 */
public final class RecordMoves {
    // Each move is the scan position of its record's key, the record's location, and the location of its copy.
    private static final int OLD_LOCATION_OFFSET = 1;
    private static final int NEW_LOCATION_OFFSET = 2;
    private static final int VALUES_PER_MOVE = 3;

    private long[] values = {};
    private int count;

    /** Adds a record that has no copy yet. */
    public void addRecord(long position, long oldLocation) {
        int offset = count++ * VALUES_PER_MOVE;
        if (offset == values.length) {
            values = Arrays.copyOf(values, 2 * count * VALUES_PER_MOVE);
        }
        values[offset] = position;
        values[offset + OLD_LOCATION_OFFSET] = oldLocation;
        values[offset + NEW_LOCATION_OFFSET] = Location.NONE;
    }

    /** Puts the moves in scan order. */
    public void sortByPosition() {
        int indexBits = Integer.SIZE - 1;
        long[] order = new long[count];
        Arrays.setAll(order, index -> getPosition(index) << indexBits | index);
        Arrays.sort(order);
        long[] sorted = new long[count * VALUES_PER_MOVE];
        for (int index = 0; index < count; index++) {
            int sourceIndex = (int) order[index] & Integer.MAX_VALUE;
            System.arraycopy(values, sourceIndex * VALUES_PER_MOVE, sorted, index * VALUES_PER_MOVE, VALUES_PER_MOVE);
        }
        values = sorted;
    }

    public int getCount() {
        return count;
    }

    public long getPosition(int index) {
        return values[index * VALUES_PER_MOVE];
    }

    public long getOldLocation(int index) {
        return values[index * VALUES_PER_MOVE + OLD_LOCATION_OFFSET];
    }

    public void setNewLocation(int index, long newLocation) {
        values[index * VALUES_PER_MOVE + NEW_LOCATION_OFFSET] = newLocation;
    }

    /** Returns the new location if the move at {@code index} starts at {@code location}, or else {@code location}. */
    long mapLocation(int index, long location) {
        return location == getOldLocation(index) ? values[index * VALUES_PER_MOVE + NEW_LOCATION_OFFSET] : location;
    }
}
