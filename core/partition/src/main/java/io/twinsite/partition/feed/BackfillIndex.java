package io.twinsite.partition.feed;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.Key;
import java.util.Arrays;
import java.util.function.LongPredicate;

/**
 * Sorts the keys of a scan by their change sequences. When memory runs out, it keeps the lower half of its range of
 * sequences, and leaves the rest to another scan.
 */
final class BackfillIndex {
    private static final int OFFSET_BITS = 28;
    private static final long MAX_SEQUENCE_RANGE = (1L << (Long.SIZE - 1 - OFFSET_BITS)) - 1;
    private static final int MAX_KEY_BYTES = 1 << (OFFSET_BITS - 1);
    private static final int INITIAL_ENTRY_COUNT = 256;
    private static final int INITIAL_KEY_BYTES = 8 << 10;

    private final long startSequence;
    private final LongPredicate memoryResizer;
    private final ByteWriter encodedKey = new ByteWriter();

    /** Each holds the distance from {@code startSequence}, then the offset in {@code keys}. */
    private long[] entries = new long[INITIAL_ENTRY_COUNT];

    private byte[] keys = new byte[INITIAL_KEY_BYTES];
    private int entryCount;
    private int keyBytes;
    private long endSequence;

    /** {@code memoryResizer} returns whether the index may grow to the given number of bytes. */
    BackfillIndex(long startSequence, long endSequence, LongPredicate memoryResizer) {
        this.startSequence = startSequence;
        this.endSequence = Math.min(endSequence, startSequence + MAX_SEQUENCE_RANGE);
        this.memoryResizer = memoryResizer;
    }

    /** Returns the sequence up to which the index holds every added key. */
    long getEndSequence() {
        return endSequence;
    }

    /** Ignores a {@code sequence} outside the range. */
    void addKey(long sequence, Key key) {
        if (sequence <= startSequence || sequence > endSequence) {
            return;
        }
        encodedKey.clear();
        key.writeTo(encodedKey);
        while (!tryMakeRoom(encodedKey.getSize())) {
            dropUpperHalf();
        }
        if (sequence <= endSequence) {
            appendEntry(sequence - startSequence, encodedKey.getBuffer(), 0, encodedKey.getSize());
        }
    }

    void sortEntries() {
        Arrays.sort(entries, 0, entryCount);
    }

    int getEntryCount() {
        return entryCount;
    }

    /** Returns the index of the first sorted entry after {@code sequence}. */
    int findEntryAfter(long sequence) {
        long probe = (sequence - startSequence) << OFFSET_BITS | ((1L << OFFSET_BITS) - 1);
        return -Arrays.binarySearch(entries, 0, entryCount, probe) - 1;
    }

    long getSequence(int index) {
        return startSequence + (entries[index] >>> OFFSET_BITS);
    }

    Key getKey(int index) {
        int offset = getOffset(entries[index]);
        return Key.readFrom(new ByteReader(keys, offset, keys.length - offset));
    }

    private boolean tryMakeRoom(int newKeyBytes) {
        int entryCapacity = entryCount < entries.length ? entries.length : 2 * entries.length;
        int keyCapacity = keyBytes + newKeyBytes <= keys.length ? keys.length : 2 * keys.length;
        if (entryCapacity == entries.length && keyCapacity == keys.length) {
            return true;
        }
        if (keyCapacity > MAX_KEY_BYTES || !memoryResizer.test((long) entryCapacity * Long.BYTES + keyCapacity)) {
            return false;
        }
        entries = entryCapacity == entries.length ? entries : Arrays.copyOf(entries, entryCapacity);
        keys = keyCapacity == keys.length ? keys : Arrays.copyOf(keys, keyCapacity);
        return true;
    }

    // The entries are in the order of their offsets, so the remaining keys move only toward the front.
    private void dropUpperHalf() {
        long[] sortedEntries = Arrays.copyOf(entries, entryCount);
        Arrays.sort(sortedEntries);
        long maxDistance = sortedEntries[entryCount / 2] >>> OFFSET_BITS;
        int oldEntryCount = entryCount;
        int oldKeyBytes = keyBytes;
        entryCount = 0;
        keyBytes = 0;
        for (int index = 0; index < oldEntryCount; index++) {
            long distance = entries[index] >>> OFFSET_BITS;
            int offset = getOffset(entries[index]);
            int endOffset = index + 1 < oldEntryCount ? getOffset(entries[index + 1]) : oldKeyBytes;
            if (distance < maxDistance) {
                appendEntry(distance, keys, offset, endOffset - offset);
            }
        }
        endSequence = startSequence + maxDistance - 1;
    }

    private void appendEntry(long distance, byte[] source, int offset, int length) {
        System.arraycopy(source, offset, keys, keyBytes, length);
        entries[entryCount++] = distance << OFFSET_BITS | keyBytes;
        keyBytes += length;
    }

    private static int getOffset(long entry) {
        return (int) (entry & ((1L << OFFSET_BITS) - 1));
    }
}
