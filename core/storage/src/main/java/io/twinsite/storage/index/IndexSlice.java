package io.twinsite.storage.index;

import io.twinsite.storage.segment.Location;
import io.twinsite.storage.segment.NativeMemory;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The entries in one of {@link #COUNT} equal ranges of scan positions: the unit of resizing, checkpointing and
 * copy-on-write, which bounds the pause that each causes.
 *
 * <p>It is a linear-probing table whose home slot grows with the position and whose runs are kept sorted, so that slot
 * order is scan order. Runs do not wrap around; they extend into overflow slots.
 */
final class IndexSlice {
    private static final int POSITION_BITS = 26;
    static final int COUNT = 1 << (Integer.SIZE - POSITION_BITS);

    static final int NO_SLOT = -1;

    private static final double MAX_LOAD = 0.85;
    private static final double LOAD_AFTER_RESIZE = 0.65;
    private static final double MIN_LOAD = 0.2;
    private static final int SPARE_SLOT_COUNT = 8;
    private static final int HOME_SLOTS_PER_SPARE_SLOT = 128;
    private static final int LINEAR_SEARCH_SLOT_COUNT = 8;

    /** Never changed. Sharing it spares each lookup in a slice without expiry times a cache miss. */
    private static final ExpiryTable NO_EXPIRIES = new ExpiryTable();

    private ExpiryTable expiries = NO_EXPIRIES;
    private MemorySegment slots = MemorySegment.NULL;
    private int homeSlotCount;
    private int slotCount;
    private int entryCount;

    static int getSliceIndex(long position) {
        return (int) (position >>> POSITION_BITS);
    }

    int getEntryCount() {
        return entryCount;
    }

    ExpiryTable getExpiries() {
        return expiries;
    }

    @Nullable
    IndexEntry findEntry(long position, long fingerprint) {
        int slot = findSlot(position, fingerprint);
        return hasPosition(slot, position) ? IndexEntry.readSlot(slots, slot) : null;
    }

    /** Returns the slot of the entry at {@code position} that refers to {@code location}, or {@link #NO_SLOT}. */
    int findSlotByLocation(long position, long location) {
        for (int slot = findLowerBound(position); hasPosition(slot, position); slot++) {
            if (IndexEntry.readMetadataLocation(slots, slot) == location
                    || IndexEntry.readContentLocation(slots, slot) == location) {
                return slot;
            }
        }
        return NO_SLOT;
    }

    /** Copies {@code slot} to {@code target}, or returns false unless it has an entry at {@code position}. */
    boolean tryReadSlot(int slot, long position, IndexChange target) {
        if (slot == NO_SLOT || !hasPosition(slot, position)) {
            return false;
        }
        readSlot(slot, target);
        return true;
    }

    long getTableBytes() {
        return slots.byteSize();
    }

    /** Returns an arbitrary value from the three cache lines that a lookup of {@code position} reads first. */
    long readHomeSlots(long position) {
        int slot = getHomeSlot(position);
        return slotCount == 0
                ? 0
                : IndexEntry.readPosition(slots, slot)
                        + IndexEntry.readFingerprint(slots, slot + 1)
                        + IndexEntry.readFingerprint(slots, slot + 2)
                        + IndexEntry.readFingerprint(slots, slot + 3);
    }

    /** Returns an arbitrary value from all cache lines of the table, which a sequential read loads fastest. */
    long readAllSlots() {
        long sum = 0;
        for (int slot = 0; slot < slotCount; slot++) {
            sum += IndexEntry.readPosition(slots, slot);
        }
        return sum;
    }

    /** Inserts, replaces or removes the key of {@code change}. */
    void applyChange(IndexChange change) {
        applyChange(findSlot(change.position, change.fingerprint), change);
    }

    /** Like {@link #applyChange(IndexChange)}, given the key's result of {@link #findSlot}. */
    void applyChange(int slot, IndexChange change) {
        setExpiry(change, change.isRemoval() ? ExpiryTable.NONE : change.expirySeconds);
        if (!hasPosition(slot, change.position)) {
            if (!change.isRemoval()) {
                insertEntry(slot, change);
            }
        } else if (change.isRemoval()) {
            removeSlot(slot);
        } else {
            IndexEntry.writeSlot(slots, slot, change);
        }
    }

    /** Returns whether no entry at {@code position} precedes {@code slot}. */
    boolean isFirstAtPosition(int slot, long position) {
        // The first test spares a cache miss.
        return slot == getHomeSlot(position) || !hasPosition(slot - 1, position);
    }

    /**
     * Inserts an entry that follows all others in scan order, without a search, and returns its slot.
     *
     * @param lastSlot the result of the previous call, or {@link #NO_SLOT} if the slice is empty
     */
    int appendEntry(int lastSlot, IndexChange entry) {
        int slot = Math.max(lastSlot + 1, getHomeSlot(entry.position));
        if (slot >= slotCount) {
            applyChange(entry);
            return findSlot(entry.position, entry.fingerprint);
        }
        IndexEntry.writeSlot(slots, slot, entry);
        setExpiry(entry, entry.expirySeconds);
        entryCount++;
        return slot;
    }

    /** Adds entries from {@code fromPosition} until {@code entries} has {@code minCount} and the position changes. */
    void collectEntries(long fromPosition, int minCount, List<IndexEntry> entries) {
        for (int slot = findLowerBound(fromPosition); slot < slotCount; slot++) {
            if (entries.size() >= minCount
                    && !hasPosition(slot, entries.getLast().position())) {
                return;
            }
            if (isOccupied(slot)) {
                entries.add(IndexEntry.readSlot(slots, slot));
            }
        }
    }

    /** Passes the entries in scan order, all in one object. */
    void forEachEntry(Consumer<IndexChange> consumer) {
        var entry = new IndexChange();
        for (int slot = 0; slot < slotCount; slot++) {
            if (isOccupied(slot)) {
                readSlot(slot, entry);
                consumer.accept(entry);
            }
        }
    }

    /** Adds each distinct record that an entry refers to in the segments with {@code segmentIds}, in scan order. */
    void collectRecords(BitSet segmentIds, RecordMoves moves) {
        for (int slot = 0; slot < slotCount; slot++) {
            long metadataLocation = IndexEntry.readMetadataLocation(slots, slot);
            if (metadataLocation == Location.NONE) {
                continue;
            }
            if (segmentIds.get(Location.getSegmentId(metadataLocation))) {
                moves.addRecord(IndexEntry.readPosition(slots, slot), metadataLocation);
            }
            long contentLocation = IndexEntry.readContentLocation(slots, slot);
            if (IndexEntry.hasSeparateContent(metadataLocation, contentLocation)
                    && segmentIds.get(Location.getSegmentId(contentLocation))) {
                moves.addRecord(IndexEntry.readPosition(slots, slot), contentLocation);
            }
        }
    }

    LocationList copyLocations() {
        var copy = new LocationList(entryCount);
        for (int slot = 0; slot < slotCount; slot++) {
            if (isOccupied(slot)) {
                copy.addEntry(
                        IndexEntry.readPosition(slots, slot),
                        IndexEntry.readMetadataLocation(slots, slot),
                        IndexEntry.readTaggedLocation(slots, slot));
            }
        }
        return copy;
    }

    /** Frees the memory, and leaves the slice empty. */
    void clear() {
        if (expiries != NO_EXPIRIES) {
            expiries.clear();
        }
        NativeMemory.freeMemory(slots);
        slots = MemorySegment.NULL;
        homeSlotCount = 0;
        slotCount = 0;
        entryCount = 0;
    }

    /** Sizes the table so that {@code expectedEntryCount} entries are halfway to the next resize. */
    void reserveEntries(int expectedEntryCount) {
        resizeTable(expectedEntryCount, (LOAD_AFTER_RESIZE + MAX_LOAD) / 2);
    }

    private void setExpiry(IndexChange entry, int seconds) {
        if (seconds != ExpiryTable.NONE && expiries == NO_EXPIRIES) {
            expiries = new ExpiryTable();
        }
        expiries.setSeconds(entry.position, entry.fingerprint, seconds);
    }

    private void readSlot(int slot, IndexChange target) {
        IndexEntry.readSlot(slots, slot, target);
        target.expirySeconds = expiries.getSeconds(target.position, target.fingerprint);
    }

    private void resizeTable(int expectedEntryCount, double load) {
        homeSlotCount = (int) (expectedEntryCount / load) + SPARE_SLOT_COUNT;
        int endSlot = 0;
        for (int slot = 0; slot < slotCount; slot++) {
            if (isOccupied(slot)) {
                endSlot = Math.max(endSlot, getHomeSlotOfEntry(slot)) + 1;
            }
        }
        int newSlotCount =
                Math.max(endSlot, homeSlotCount) + SPARE_SLOT_COUNT + homeSlotCount / HOME_SLOTS_PER_SPARE_SLOT;
        MemorySegment newSlots = NativeMemory.allocateMemory(getOffset(newSlotCount));
        int newSlot = 0;
        for (int slot = 0; slot < slotCount; slot++) {
            if (isOccupied(slot)) {
                newSlot = Math.max(newSlot, getHomeSlotOfEntry(slot));
                MemorySegment.copy(slots, getOffset(slot), newSlots, getOffset(newSlot++), getOffset(1));
            }
        }
        NativeMemory.freeMemory(slots);
        slots = newSlots;
        slotCount = newSlotCount;
    }

    private void insertEntry(int slot, IndexChange change) {
        int freeSlot = slot;
        while (isOccupied(freeSlot)) {
            freeSlot++;
        }
        if (freeSlot == slotCount || entryCount >= homeSlotCount * MAX_LOAD) {
            resizeTable(entryCount, LOAD_AFTER_RESIZE);
            applyChange(change);
            return;
        }
        moveSlots(slot, slot + 1, freeSlot - slot);
        IndexEntry.writeSlot(slots, slot, change);
        entryCount++;
    }

    private void removeSlot(int slot) {
        int endSlot = slot + 1;
        while (isOccupied(endSlot) && getHomeSlotOfEntry(endSlot) < endSlot) {
            endSlot++;
        }
        moveSlots(slot + 1, slot, endSlot - slot - 1);
        slots.asSlice(getOffset(endSlot - 1), IndexEntry.SLOT_BYTES).fill((byte) 0);
        entryCount--;
        if (entryCount + SPARE_SLOT_COUNT < homeSlotCount * MIN_LOAD) {
            resizeTable(entryCount, LOAD_AFTER_RESIZE);
        }
    }

    /** Returns the key's slot, or the slot after the entries that share its position. */
    int findSlot(long position, long fingerprint) {
        int slot = findLowerBound(position);
        while (hasPosition(slot, position) && IndexEntry.readFingerprint(slots, slot) != fingerprint) {
            slot++;
        }
        return slot;
    }

    int findLowerBound(long position) {
        int slot = getHomeSlot(position);
        for (int endSlot = slot + LINEAR_SEARCH_SLOT_COUNT; slot < endSlot; slot++) {
            if (!isBefore(slot, position)) {
                return slot;
            }
        }
        return searchRun(slot, position);
    }

    // An exponential search, because insertions in position order build one long run.
    private int searchRun(int fromSlot, long position) {
        int slot = fromSlot;
        int step = 1;
        while (isBefore(slot + step - 1, position)) {
            slot += step;
            step *= 2;
        }
        for (step /= 2; step > 0; step /= 2) {
            if (isBefore(slot + step - 1, position)) {
                slot += step;
            }
        }
        return slot;
    }

    private int getHomeSlot(long position) {
        return (int) (((position & ((1L << POSITION_BITS) - 1)) * homeSlotCount) >>> POSITION_BITS);
    }

    private int getHomeSlotOfEntry(int slot) {
        return getHomeSlot(IndexEntry.readPosition(slots, slot));
    }

    private boolean isOccupied(int slot) {
        return slot < slotCount && IndexEntry.isOccupied(slots, slot);
    }

    private boolean isBefore(int slot, long position) {
        return isOccupied(slot) && IndexEntry.readPosition(slots, slot) < position;
    }

    private boolean hasPosition(int slot, long position) {
        return isOccupied(slot) && IndexEntry.readPosition(slots, slot) == position;
    }

    private void moveSlots(int fromSlot, int toSlot, int count) {
        MemorySegment.copy(slots, getOffset(fromSlot), slots, getOffset(toSlot), getOffset(count));
    }

    private static long getOffset(int slot) {
        return (long) slot * IndexEntry.SLOT_BYTES;
    }
}
