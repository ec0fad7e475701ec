package io.twinsite.storage.wal;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One group's state record and the addresses of its entries, in 8 bytes an entry. */
final class GroupIndex {
    /** The base term during a replay that started after the record that holds it. */
    static final long UNKNOWN_TERM = -1;

    private static final int MIN_CAPACITY = 8;

    private record TermStart(long index, long term) {}

    // Invariant: ascending, and the first element describes the base: the index before the first entry.
    private final List<TermStart> termStarts = new ArrayList<>();

    /** A ring whose length is a power of two, indexed by the low bits of the entry index. */
    private long[] addresses = new long[MIN_CAPACITY];

    private long baseIndex;
    private long lastIndex;
    private long lastTerm;
    private long lastTermStartIndex;
    private long lastLostIndex;
    private long changeCount;
    private boolean isEndUncertain;
    private long lastReplayedIndex;
    private long lastReplayedTerm;
    private byte @Nullable [] state;

    /** The entries after a gap whose terms are unknown. Their first entry has become their base. */
    private @Nullable GroupIndex detachedEntries;

    /** No higher than the segments of the latest state record and of the latest record of the base. */
    private int metadataSegment = Integer.MAX_VALUE;

    GroupIndex() {
        resetEntries(0, 0);
    }

    byte @Nullable [] getState() {
        return state;
    }

    void setState(byte[] newState) {
        state = newState;
    }

    int getMetadataSegment() {
        return metadataSegment;
    }

    void setMetadataSegment(int segmentNumber) {
        metadataSegment = segmentNumber;
    }

    long getBaseIndex() {
        return baseIndex;
    }

    long getLastIndex() {
        return lastIndex;
    }

    long getLastTermStartIndex() {
        return lastTermStartIndex;
    }

    /** Returns the last retained entry of which only the term is known, or 0. */
    long getLastLostIndex() {
        return lastLostIndex > baseIndex ? lastLostIndex : 0;
    }

    /** Returns whether a lost commit may have held later entries. */
    boolean isEndUncertain() {
        return isEndUncertain;
    }

    /** Remembers the last entry, before recovery removes the entries that it cannot place in the log. */
    void markReplayEnd() {
        lastReplayedIndex = lastIndex;
        lastReplayedTerm = lastTerm;
    }

    /** Empties the log, and keeps its entries after the first for {@link #restoreEntries}. */
    void detachEntries() {
        compactEntries(baseIndex + 1, getTerm(baseIndex + 1));
        detachedEntries = new GroupIndex();
        detachedEntries.takeEntries(this);
        resetEntries(0, 0);
    }

    void restoreEntries(long committedIndex) {
        if (detachedEntries != null && detachedEntries.baseIndex <= committedIndex) {
            takeEntries(detachedEntries);
            isEndUncertain = false;
        }
        detachedEntries = null;
    }

    long getLastReplayedIndex() {
        return lastReplayedIndex;
    }

    long getLastReplayedTerm() {
        return lastReplayedTerm;
    }

    void setEndUncertain(boolean isUncertain) {
        isEndUncertain = isUncertain;
    }

    /** Returns a number that rises with every change to the entries. */
    long getChangeCount() {
        return changeCount;
    }

    /** Replaces the entries and the base with those of {@code other}, which must not be used afterwards. */
    void takeEntries(GroupIndex other) {
        changeCount++;
        termStarts.clear();
        termStarts.addAll(other.termStarts);
        cacheLastTerm();
        addresses = other.addresses;
        baseIndex = other.baseIndex;
        lastIndex = other.lastIndex;
        lastLostIndex = other.lastLostIndex;
    }

    void appendLostEntry(long term, int segmentNumber) {
        appendEntry(lastIndex + 1, term, WalAddress.encodeAddress(segmentNumber, WalAddress.LOST_OFFSET));
    }

    boolean containsEntry(long index) {
        return index > baseIndex && index <= lastIndex;
    }

    long getTerm(long index) {
        return index >= lastTermStartIndex
                ? lastTerm
                : termStarts.get(findTermStart(index)).term();
    }

    long getAddress(long index) {
        return addresses[(int) index & (addresses.length - 1)];
    }

    void setAddress(long index, long address) {
        addresses[(int) index & (addresses.length - 1)] = address;
    }

    /** Stores the entry at {@code index} in (baseIndex, lastIndex + 1], and discards the later ones. */
    void appendEntry(long index, long term, long address) {
        if (index <= lastIndex) {
            lastLostIndex = Math.min(lastLostIndex, index - 1);
            termStarts.subList(findTermStart(index - 1) + 1, termStarts.size()).clear();
            cacheLastTerm();
        }
        if (term != lastTerm) {
            termStarts.add(new TermStart(index, term));
            cacheLastTerm();
        }
        if (index - baseIndex > addresses.length) {
            resizeRing(addresses.length * 2);
        }
        lastIndex = index;
        setAddress(index, address);
        changeCount++;
        if (WalAddress.getOffset(address) == WalAddress.LOST_OFFSET) {
            lastLostIndex = index;
        }
    }

    /** Moves the base to {@code index}, unless it is already higher. */
    void compactEntries(long index, long term) {
        if (index >= lastIndex) {
            resetEntries(index, term);
        } else if (index >= baseIndex) {
            changeCount++;
            var firstEntry = new TermStart(index + 1, getTerm(index + 1));
            termStarts.subList(0, findTermStart(index + 1) + 1).clear();
            termStarts.addAll(0, List.of(new TermStart(index, term), firstEntry));
            cacheLastTerm();
            baseIndex = index;
            if (addresses.length > MIN_CAPACITY && lastIndex - baseIndex < addresses.length / 4) {
                resizeRing(addresses.length / 2);
            }
        }
    }

    void resetEntries(long index, long term) {
        changeCount++;
        lastLostIndex = 0;
        termStarts.clear();
        termStarts.add(new TermStart(index, term));
        cacheLastTerm();
        addresses = new long[MIN_CAPACITY];
        baseIndex = index;
        lastIndex = index;
    }

    /** Returns the segment of the first entry, or the highest number if there is none. */
    int getFirstEntrySegment() {
        return lastIndex == baseIndex ? Integer.MAX_VALUE : WalAddress.getSegmentNumber(getAddress(baseIndex + 1));
    }

    /** Returns the last entry in a segment below {@code segmentNumber}, or the base index if there is none. */
    long findLastIndexBefore(int segmentNumber) {
        long low = baseIndex;
        long high = lastIndex;
        while (low < high) {
            long middle = high - (high - low) / 2;
            if (WalAddress.getSegmentNumber(getAddress(middle)) < segmentNumber) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    private int findTermStart(long index) {
        int position = termStarts.size() - 1;
        while (termStarts.get(position).index() > index) {
            position--;
        }
        return position;
    }

    private void cacheLastTerm() {
        lastTerm = termStarts.getLast().term();
        lastTermStartIndex = termStarts.getLast().index();
    }

    private void resizeRing(int capacity) {
        long[] resized = new long[capacity];
        for (long index = baseIndex + 1; index <= lastIndex; index++) {
            resized[(int) index & (capacity - 1)] = getAddress(index);
        }
        addresses = resized;
    }
}
