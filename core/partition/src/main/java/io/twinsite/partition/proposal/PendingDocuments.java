package io.twinsite.partition.proposal;

import io.twinsite.model.Key;
import io.twinsite.model.RecordView;
import io.twinsite.partition.state.DocumentEffect;

/**
 * Finds the newest uncommitted effect on a document, as an offset in its entry.
 *
 * <p>Effects are numbered as they are added, and commit in that order. They lie in a ring, and each links to the previous
 * one of its hash bucket. A link to a number below {@link #firstNumber} ends a chain, so a commit unlinks nothing.
 */
final class PendingDocuments {
    static final long NOT_FOUND = 0;

    private static final int MIN_CAPACITY = 16;

    /** A larger ring is replaced once it is empty. */
    private static final int MAX_IDLE_CAPACITY = 1024;

    private static final int FIBONACCI_MULTIPLIER = 0x9E3779B1;

    private final RecordView record = new RecordView();
    private Ring ring = new Ring(MIN_CAPACITY);
    private long firstNumber = NOT_FOUND + 1;
    private long nextNumber = firstNumber;
    private DocumentEffect viewedEffect = DocumentEffect.REMOVAL;
    private boolean isRecordViewed;

    private static final class Ring {
        final int mask;
        final long[] bucketHeads;
        final long[] previousNumbers;

        /** The newest effect up to this one that replaced the content of the same document. */
        final long[] contentNumbers;

        final int[] keyHashes;
        final int[] offsets;
        final PendingEntry[] entries;

        Ring(int capacity) {
            mask = capacity - 1;
            bucketHeads = new long[capacity];
            previousNumbers = new long[capacity];
            contentNumbers = new long[capacity];
            keyHashes = new int[capacity];
            offsets = new int[capacity];
            entries = new PendingEntry[capacity];
        }

        int getSlot(long number) {
            return (int) number & mask;
        }

        int getBucket(int keyHash) {
            return (keyHash * FIBONACCI_MULTIPLIER) >>> Integer.numberOfLeadingZeros(mask);
        }

        void putEffect(long number, int keyHash, PendingEntry entry, int offset, long contentNumber) {
            int slot = getSlot(number);
            int bucket = getBucket(keyHash);
            previousNumbers[slot] = bucketHeads[bucket];
            bucketHeads[bucket] = number;
            contentNumbers[slot] = contentNumber;
            keyHashes[slot] = keyHash;
            offsets[slot] = offset;
            entries[slot] = entry;
        }
    }

    /** Adds the effect at {@code offset} in {@code entry}, and returns its number. */
    long addEffect(DocumentEffect effect, Key key, PendingEntry entry, int offset) {
        long contentNumber = effect.keepsContent() ? findContentEffect(key) : nextNumber;
        if (nextNumber - firstNumber > ring.mask) {
            growRing();
        }
        ring.putEffect(nextNumber, key.getScanHash(), entry, offset, contentNumber);
        return nextNumber++;
    }

    /** Forgets the oldest {@code effectCount} effects. */
    void removeEffects(int effectCount) {
        firstNumber += effectCount;
        if (isRecordViewed) {
            isRecordViewed = false;
            record.clear();
        }
        if (firstNumber == nextNumber && ring.mask >= MAX_IDLE_CAPACITY) {
            ring = new Ring(MIN_CAPACITY);
        }
    }

    /** Returns the number that the next effect will get. */
    long getNextNumber() {
        return nextNumber;
    }

    /** Returns true only if no effect on {@code key} has {@code number} or a higher one. */
    boolean isUnchangedSince(Key key, long number) {
        return number == nextNumber || (number >= firstNumber && findEffect(key) < number);
    }

    void setOffset(long number, int offset) {
        ring.offsets[ring.getSlot(number)] = offset;
    }

    /** Views the newest effect on {@code key} and returns its number, or {@link #NOT_FOUND}. */
    long findEffect(Key key) {
        int keyHash = key.getScanHash();
        long number = ring.bucketHeads[ring.getBucket(keyHash)];
        for (; number >= firstNumber; number = ring.previousNumbers[ring.getSlot(number)]) {
            if (ring.keyHashes[ring.getSlot(number)] == keyHash
                    && viewEffect(number).hasKey(key)) {
                return number;
            }
        }
        return NOT_FOUND;
    }

    /** Like {@link #findEffect}, for the newest effect that replaced the content. */
    long findContentEffect(Key key) {
        long number = findEffect(key);
        long contentNumber = number == NOT_FOUND ? NOT_FOUND : ring.contentNumbers[ring.getSlot(number)];
        if (contentNumber < firstNumber) {
            return NOT_FOUND;
        }
        if (contentNumber != number) {
            var _ = viewEffect(contentNumber);
        }
        return contentNumber;
    }

    DocumentEffect getViewedEffect() {
        return viewedEffect;
    }

    /** Returns the record of the viewed effect, which is valid until the next change of any entry. */
    RecordView getViewedRecord() {
        return record;
    }

    private RecordView viewEffect(long number) {
        int slot = ring.getSlot(number);
        isRecordViewed = true;
        viewedEffect = ring.entries[slot].viewEffect(ring.offsets[slot], record);
        return record;
    }

    private void growRing() {
        var oldRing = ring;
        ring = new Ring(2 * (oldRing.mask + 1));
        for (long number = firstNumber; number < nextNumber; number++) {
            int slot = oldRing.getSlot(number);
            ring.putEffect(
                    number,
                    oldRing.keyHashes[slot],
                    oldRing.entries[slot],
                    oldRing.offsets[slot],
                    oldRing.contentNumbers[slot]);
        }
    }
}
