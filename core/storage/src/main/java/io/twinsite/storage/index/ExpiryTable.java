package io.twinsite.storage.index;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.twinsite.storage.segment.NativeMemory;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.TimeUnit;

/**
 * The expiry times of the live documents in one {@link IndexSlice}, as unsigned epoch seconds. It is a linear-probing
 * table with no slot for a document that does not expire.
 */
final class ExpiryTable {
    /** The time of a document that does not expire, and of a free slot. */
    static final int NONE = 0;

    static final int END_SLOT = -1;

    // A slot holds the fingerprint, the position and the time.
    private static final int POSITION_OFFSET = Long.BYTES;
    private static final int SECONDS_OFFSET = POSITION_OFFSET + Integer.BYTES;
    private static final int SLOT_BYTES = SECONDS_OFFSET + Integer.BYTES;

    private static final double MAX_LOAD = 0.8;
    private static final double LOAD_AFTER_RESIZE = 0.55;
    private static final double MIN_LOAD = 0.2;
    private static final int SPARE_SLOT_COUNT = 4;
    private static final int MAX_SAMPLED_SLOT_COUNT = 128;
    private static final long MAX_SECONDS = 0xFFFF_FFFFL;

    private MemorySegment slots = MemorySegment.NULL;
    private int slotCount;
    private int entryCount;

    /** No entry has an earlier time. */
    private long earliestSeconds = Long.MAX_VALUE;

    /** Receives an entry whose time has come. */
    @FunctionalInterface
    interface Visitor {
        /** Returns whether the search continues. */
        boolean visitEntry(long position, long fingerprint);
    }

    /** Rounds up, so that no document expires early. */
    static int toSeconds(long expiryMillis) {
        return (int) Math.min(Math.ceilDiv(expiryMillis, TimeUnit.SECONDS.toMillis(1)), MAX_SECONDS);
    }

    static long toMillis(int seconds) {
        return TimeUnit.SECONDS.toMillis(Integer.toUnsignedLong(seconds));
    }

    int getEntryCount() {
        return entryCount;
    }

    boolean mayHaveExpired(long timeSeconds) {
        return earliestSeconds <= timeSeconds;
    }

    /** Counts the entries whose time is at most {@code timeSeconds}: exactly in a small table, and otherwise by a sample. */
    long estimateExpiredCount(long timeSeconds) {
        if (!mayHaveExpired(timeSeconds)) {
            return 0;
        }
        int sampledCount = 0;
        long expiredCount = 0;
        // A sweep removes entries in slot order, so the sample spans the table.
        for (int slot = 0; slot < slotCount; slot += Math.ceilDiv(slotCount, MAX_SAMPLED_SLOT_COUNT)) {
            int seconds = readSeconds(slots, slot);
            sampledCount += seconds == NONE ? 0 : 1;
            expiredCount += seconds != NONE && Integer.toUnsignedLong(seconds) <= timeSeconds ? 1 : 0;
        }
        return expiredCount * entryCount / Math.max(1, sampledCount);
    }

    int getSeconds(long position, long fingerprint) {
        return entryCount == 0 ? NONE : readSeconds(slots, findSlot(position, fingerprint));
    }

    /** {@link #NONE} removes the key. */
    void setSeconds(long position, long fingerprint, int seconds) {
        if (seconds != NONE) {
            putEntry(position, fingerprint, seconds);
        } else if (entryCount > 0) {
            removeSlot(findSlot(position, fingerprint));
        }
    }

    /**
     * Visits the entries from {@code fromSlot} whose time is at most {@code timeSeconds}, and returns the slot at which to
     * continue, or {@link #END_SLOT}. Changes between two calls may move an entry to a slot that the search has passed.
     */
    int visitExpired(int fromSlot, long timeSeconds, Visitor visitor) {
        if (!mayHaveExpired(timeSeconds)) {
            return END_SLOT;
        }
        long minSeconds = Long.MAX_VALUE;
        for (int slot = fromSlot; slot < slotCount; slot++) {
            // Subtracting 1 makes NONE the highest value, so that free slots need no branch.
            long seconds = Integer.toUnsignedLong(readSeconds(slots, slot) - 1) + 1;
            minSeconds = Math.min(minSeconds, seconds);
            if (seconds <= Math.min(timeSeconds, MAX_SECONDS)
                    && !visitor.visitEntry(readPosition(slots, slot), readFingerprint(slots, slot))) {
                return slot + 1;
            }
        }
        if (fromSlot == 0) {
            earliestSeconds = minSeconds;
        }
        return END_SLOT;
    }

    /** Frees the memory, and leaves the table empty. */
    void clear() {
        if (slotCount > 0) {
            NativeMemory.freeMemory(slots);
        }
        slots = MemorySegment.NULL;
        slotCount = 0;
        entryCount = 0;
        earliestSeconds = Long.MAX_VALUE;
    }

    private void putEntry(long position, long fingerprint, int seconds) {
        if (entryCount + 1 > slotCount * MAX_LOAD) {
            resizeTable();
        }
        int slot = findSlot(position, fingerprint);
        if (readSeconds(slots, slot) == NONE) {
            entryCount++;
        }
        slots.set(JAVA_LONG, getOffset(slot), fingerprint);
        slots.set(JAVA_INT, getOffset(slot) + POSITION_OFFSET, (int) position);
        slots.set(JAVA_INT, getOffset(slot) + SECONDS_OFFSET, seconds);
        earliestSeconds = Math.min(earliestSeconds, Integer.toUnsignedLong(seconds));
    }

    private void removeSlot(int slot) {
        if (readSeconds(slots, slot) == NONE) {
            return;
        }
        int freeSlot = slot;
        for (int next = getNextSlot(slot); readSeconds(slots, next) != NONE; next = getNextSlot(next)) {
            if (getDistance(getHomeSlot(readFingerprint(slots, next)), next) >= getDistance(freeSlot, next)) {
                MemorySegment.copy(slots, getOffset(next), slots, getOffset(freeSlot), SLOT_BYTES);
                freeSlot = next;
            }
        }
        slots.set(JAVA_INT, getOffset(freeSlot) + SECONDS_OFFSET, NONE);
        if (--entryCount == 0) {
            clear();
        } else if (entryCount + SPARE_SLOT_COUNT < slotCount * MIN_LOAD) {
            resizeTable();
        }
    }

    private void resizeTable() {
        MemorySegment oldSlots = slots;
        int oldSlotCount = slotCount;
        slotCount = (int) (entryCount / LOAD_AFTER_RESIZE) + SPARE_SLOT_COUNT;
        slots = NativeMemory.allocateMemory(getOffset(slotCount));
        for (int slot = 0; slot < oldSlotCount; slot++) {
            if (readSeconds(oldSlots, slot) != NONE) {
                int newSlot = findSlot(readPosition(oldSlots, slot), readFingerprint(oldSlots, slot));
                MemorySegment.copy(oldSlots, getOffset(slot), slots, getOffset(newSlot), SLOT_BYTES);
            }
        }
        NativeMemory.freeMemory(oldSlots);
    }

    /** Returns the key's slot, or the free slot that it would take. */
    private int findSlot(long position, long fingerprint) {
        int slot = getHomeSlot(fingerprint);
        while (readSeconds(slots, slot) != NONE
                && (readFingerprint(slots, slot) != fingerprint || readPosition(slots, slot) != position)) {
            slot = getNextSlot(slot);
        }
        return slot;
    }

    // Entries expire in slot order. With a remainder, the survivors spread over the whole table when it shrinks.
    private int getHomeSlot(long fingerprint) {
        return Integer.remainderUnsigned((int) fingerprint, slotCount);
    }

    private int getNextSlot(int slot) {
        return slot + 1 == slotCount ? 0 : slot + 1;
    }

    private int getDistance(int fromSlot, int toSlot) {
        return toSlot >= fromSlot ? toSlot - fromSlot : toSlot + slotCount - fromSlot;
    }

    private static long readFingerprint(MemorySegment source, int slot) {
        return source.get(JAVA_LONG, getOffset(slot));
    }

    private static long readPosition(MemorySegment source, int slot) {
        return Integer.toUnsignedLong(source.get(JAVA_INT, getOffset(slot) + POSITION_OFFSET));
    }

    private static int readSeconds(MemorySegment source, int slot) {
        return source.get(JAVA_INT, getOffset(slot) + SECONDS_OFFSET);
    }

    private static long getOffset(int slot) {
        return (long) slot * SLOT_BYTES;
    }
}
