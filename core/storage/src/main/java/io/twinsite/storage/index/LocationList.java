package io.twinsite.storage.index;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import io.twinsite.storage.segment.Location;
import io.twinsite.storage.segment.NativeMemory;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;

/** The scan positions and record locations of index entries, in 20 bytes of native memory each. */
public final class LocationList {
    private static final int ENTRY_BYTES = Integer.BYTES + 2 * Long.BYTES;
    private static final int METADATA_OFFSET = Integer.BYTES;
    private static final int CONTENT_OFFSET = METADATA_OFFSET + Long.BYTES;

    /** A sort key ends with the index of a slice's list, and the entry's index in it. */
    private static final int ENTRY_INDEX_BITS = Integer.SIZE - Integer.numberOfTrailingZeros(IndexSlice.COUNT);

    private final MemorySegment entries;
    private int count;

    LocationList(int capacity) {
        entries = capacity == 0 ? MemorySegment.NULL : NativeMemory.allocateMemory((long) capacity * ENTRY_BYTES);
    }

    /**
     * Returns the entries of one list per slice, ordered by the page of their content. The order starts at {@code
     * firstSegmentId}, and wraps around.
     */
    public static LocationList sortByFile(List<LocationList> sliceLists, int firstSegmentId) {
        long[] keys =
                new long[sliceLists.stream().mapToInt(LocationList::getCount).sum()];
        int keyCount = 0;
        for (int sliceIndex = 0; sliceIndex < sliceLists.size(); sliceIndex++) {
            LocationList list = sliceLists.get(sliceIndex);
            for (int index = 0; index < list.count; index++) {
                long location = list.getContentLocation(index);
                long pageRank = Location.getPageRank(
                        location == Location.NONE ? list.getMetadataLocation(index) : location, firstSegmentId);
                keys[keyCount++] = pageRank << Integer.SIZE | (long) sliceIndex << ENTRY_INDEX_BITS | index;
            }
        }
        Arrays.sort(keys);
        var sorted = new LocationList(keys.length);
        for (long key : keys) {
            LocationList list = sliceLists.get((int) key >>> ENTRY_INDEX_BITS);
            int index = (int) key & ((1 << ENTRY_INDEX_BITS) - 1);
            sorted.addEntry(list.getPosition(index), list.getMetadataLocation(index), list.getTaggedLocation(index));
        }
        return sorted;
    }

    public int getCount() {
        return count;
    }

    public long getPosition(int index) {
        return Integer.toUnsignedLong(entries.get(JAVA_INT, (long) index * ENTRY_BYTES));
    }

    public long getMetadataLocation(int index) {
        return entries.get(JAVA_LONG_UNALIGNED, (long) index * ENTRY_BYTES + METADATA_OFFSET);
    }

    public long getContentLocation(int index) {
        return Location.removeTag(getTaggedLocation(index));
    }

    public boolean hasSeparateContent(int index) {
        return IndexEntry.hasSeparateContent(getMetadataLocation(index), getContentLocation(index));
    }

    /** See {@link IndexEntry#inheritsAttributes}. */
    public boolean inheritsAttributes(int index) {
        return Location.hasTag(getTaggedLocation(index));
    }

    /** Must be called exactly once. */
    public void freeMemory() {
        NativeMemory.freeMemory(entries);
    }

    void addEntry(long position, long metadataLocation, long taggedLocation) {
        long offset = (long) count++ * ENTRY_BYTES;
        entries.set(JAVA_INT, offset, (int) position);
        entries.set(JAVA_LONG_UNALIGNED, offset + METADATA_OFFSET, metadataLocation);
        entries.set(JAVA_LONG_UNALIGNED, offset + CONTENT_OFFSET, taggedLocation);
    }

    private long getTaggedLocation(int index) {
        return entries.get(JAVA_LONG_UNALIGNED, (long) index * ENTRY_BYTES + CONTENT_OFFSET);
    }
}
