package io.twinsite.storage.index;

import static io.twinsite.storage.index.IndexEntry.INT;
import static io.twinsite.storage.index.IndexEntry.LONG;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.twinsite.model.MalformedDataException;
import java.lang.foreign.MemorySegment;

/**
 * Encodes an index change as a byte of flags, the scan position, and the fields that differ from the replaced entry. An
 * insertion replaces an entry of zeros, and a removal sets both locations to zero.
 *
 * <p>Decoding needs the very index that was changed, including the order of the entries that share a position.
 */
final class ChangeCodec {
    static final int MAX_BYTES = 1 + IndexEntry.SLOT_BYTES;

    /** Without it, the change replaces the first entry at its position. */
    private static final int FINGERPRINT = 1;

    private static final int METADATA_LOCATION = 1 << 1;
    private static final int CONTENT_LOCATION = 1 << 2;
    private static final int EAST_WORD = 1 << 3;
    private static final int WEST_WORD = 1 << 4;
    private static final int CAS_TICK_COUNT = 1 << 5;
    private static final int IS_SINGLE_RECORD = 1 << 6;
    private static final int INHERITS_ATTRIBUTES = 1 << 7;
    private static final int LONG_FIELDS = FINGERPRINT | METADATA_LOCATION | CONTENT_LOCATION | EAST_WORD | WEST_WORD;
    private static final int FIXED_BYTES = 1 + Integer.BYTES;

    /** Precedes a change of the expiry time, with the new one. No change has both a single record and a content location. */
    private static final byte EXPIRY_PREFIX = (byte) (IS_SINGLE_RECORD | CONTENT_LOCATION);

    private static final int EXPIRY_PREFIX_BYTES = 1 + Integer.BYTES;

    private ChangeCodec() {}

    /** @param needsFingerprint whether {@code previous} is absent, or not the first entry at its position */
    static void appendChange(IndexBuffer buffer, IndexChange previous, IndexChange change, boolean needsFingerprint) {
        if (change.expirySeconds != previous.expirySeconds) {
            buffer.reserveBytes(1).set(JAVA_BYTE, buffer.getSizeBytes(), EXPIRY_PREFIX);
            buffer.setSizeBytes(buffer.getSizeBytes() + 1);
            buffer.appendInt(change.expirySeconds);
        }
        VersionState oldState = previous.versionState;
        VersionState state = change.versionState;
        boolean isSingleRecord = change.contentLocation == change.metadataLocation;
        int flags = (needsFingerprint ? FINGERPRINT : 0)
                | (change.metadataLocation != previous.metadataLocation ? METADATA_LOCATION : 0)
                | (change.contentLocation != previous.contentLocation && !isSingleRecord ? CONTENT_LOCATION : 0)
                | (state.eastWord != oldState.eastWord ? EAST_WORD : 0)
                | (state.westWord != oldState.westWord ? WEST_WORD : 0)
                | (state.casTickCount != oldState.casTickCount ? CAS_TICK_COUNT : 0)
                | (isSingleRecord ? IS_SINGLE_RECORD : 0)
                | (change.inheritsAttributes ? INHERITS_ATTRIBUTES : 0);
        MemorySegment target = buffer.reserveBytes(MAX_BYTES);
        long offset = buffer.getSizeBytes();
        target.set(JAVA_BYTE, offset, (byte) flags);
        target.set(INT, offset + 1, (int) change.position);
        // Writing every field and keeping only the changed ones avoids branches that cannot be predicted.
        target.set(LONG, offset + getFieldOffset(flags, FINGERPRINT), change.fingerprint);
        target.set(LONG, offset + getFieldOffset(flags, METADATA_LOCATION), change.metadataLocation);
        target.set(LONG, offset + getFieldOffset(flags, CONTENT_LOCATION), change.contentLocation);
        target.set(LONG, offset + getFieldOffset(flags, EAST_WORD), state.eastWord);
        target.set(LONG, offset + getFieldOffset(flags, WEST_WORD), state.westWord);
        target.set(INT, offset + getFieldOffset(flags, CAS_TICK_COUNT), state.casTickCount);
        buffer.setSizeBytes(offset + getChangeBytes(flags));
    }

    static long readPosition(MemorySegment source, long offset) {
        return Integer.toUnsignedLong(source.get(INT, skipPrefix(source, offset) + 1));
    }

    static long getEndOffset(MemorySegment source, long offset) {
        long flagsOffset = skipPrefix(source, offset);
        return flagsOffset + getChangeBytes(source.get(JAVA_BYTE, flagsOffset));
    }

    /** Applies the change at {@code startOffset} to {@code slice}, and overwrites {@code entry}. */
    static void applyChange(MemorySegment source, long startOffset, IndexSlice slice, IndexChange entry) {
        long offset = skipPrefix(source, startOffset);
        int flags = source.get(JAVA_BYTE, offset);
        long position = readPosition(source, offset);
        long fingerprint = readLongField(source, offset, flags, FINGERPRINT, 0);
        int slot = (flags & FINGERPRINT) == 0 ? slice.findLowerBound(position) : slice.findSlot(position, fingerprint);
        if (!slice.tryReadSlot(slot, position, entry)) {
            if ((flags & FINGERPRINT) == 0) {
                throw new MalformedDataException("an index change replaces no entry: position=" + position);
            }
            entry.setEntry(position, fingerprint, 0, 0);
        }
        readFields(source, offset, flags, entry);
        readExpiry(source, startOffset, entry);
        slice.applyChange(slot, entry);
    }

    /** Reads the insertion at {@code startOffset} into {@code entry}. */
    static void readInsertion(MemorySegment source, long startOffset, IndexChange entry) {
        long offset = skipPrefix(source, startOffset);
        int flags = source.get(JAVA_BYTE, offset);
        entry.setEntry(readPosition(source, offset), readLongField(source, offset, flags, FINGERPRINT, 0), 0, 0);
        readFields(source, offset, flags, entry);
        readExpiry(source, startOffset, entry);
    }

    private static long skipPrefix(MemorySegment source, long startOffset) {
        return source.get(JAVA_BYTE, startOffset) == EXPIRY_PREFIX ? startOffset + EXPIRY_PREFIX_BYTES : startOffset;
    }

    private static void readExpiry(MemorySegment source, long startOffset, IndexChange entry) {
        if (source.get(JAVA_BYTE, startOffset) == EXPIRY_PREFIX) {
            entry.expirySeconds = source.get(INT, startOffset + 1);
        }
    }

    private static void readFields(MemorySegment source, long offset, int flags, IndexChange entry) {
        VersionState state = entry.versionState;
        entry.metadataLocation = readLongField(source, offset, flags, METADATA_LOCATION, entry.metadataLocation);
        entry.contentLocation = (flags & IS_SINGLE_RECORD) != 0
                ? entry.metadataLocation
                : readLongField(source, offset, flags, CONTENT_LOCATION, entry.contentLocation);
        entry.inheritsAttributes = (flags & INHERITS_ATTRIBUTES) != 0;
        state.eastWord = readLongField(source, offset, flags, EAST_WORD, state.eastWord);
        state.westWord = readLongField(source, offset, flags, WEST_WORD, state.westWord);
        if ((flags & CAS_TICK_COUNT) != 0) {
            state.casTickCount = source.get(INT, offset + getFieldOffset(flags, CAS_TICK_COUNT));
        }
    }

    private static long readLongField(MemorySegment source, long offset, int flags, int field, long unchangedValue) {
        return (flags & field) == 0 ? unchangedValue : source.get(LONG, offset + getFieldOffset(flags, field));
    }

    private static int getFieldOffset(int flags, int field) {
        return FIXED_BYTES + Integer.bitCount(flags & LONG_FIELDS & (field - 1)) * Long.BYTES;
    }

    private static int getChangeBytes(int flags) {
        return getFieldOffset(flags, CAS_TICK_COUNT) + ((flags & CAS_TICK_COUNT) == 0 ? 0 : Integer.BYTES);
    }
}
