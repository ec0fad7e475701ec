package io.twinsite.storage.index;

import io.twinsite.storage.segment.Location;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.function.LongConsumer;

/**
 * The index's entry for one key. Two independent hashes stand for the key, so an overwrite reads nothing from disk.
 *
 * @param position the key's 32-bit scan position
 * @param fingerprint the key's 64-bit hash under the engine's secret seed
 * @param metadataLocation the record with the current metadata
 * @param contentLocation the record with the current content; the same record unless only the metadata changed since
 * @param inheritsAttributes whether the metadata record supplies only the local attributes, and the newer content
 *     record the other metadata; stored as the tag of {@code contentLocation}
 */
public record IndexEntry(
        long position, long fingerprint, long metadataLocation, long contentLocation, boolean inheritsAttributes) {
    /** The size without the {@link VersionState}. */
    public static final int BYTES = 28;

    /** In a slot, the {@link VersionState} follows. */
    static final int SLOT_BYTES = BYTES + VersionState.BYTES;

    private static final int FINGERPRINT_OFFSET = 4;
    private static final int METADATA_LOCATION_OFFSET = 12;
    private static final int CONTENT_LOCATION_OFFSET = 20;
    static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);
    static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);

    static IndexEntry readSlot(MemorySegment slots, long slot) {
        return new IndexEntry(
                readPosition(slots, slot),
                readFingerprint(slots, slot),
                readMetadataLocation(slots, slot),
                readContentLocation(slots, slot),
                Location.hasTag(readTaggedLocation(slots, slot)));
    }

    static long readPosition(MemorySegment slots, long slot) {
        return Integer.toUnsignedLong(slots.get(INT, slot * SLOT_BYTES));
    }

    static long readFingerprint(MemorySegment slots, long slot) {
        return slots.get(LONG, slot * SLOT_BYTES + FINGERPRINT_OFFSET);
    }

    static long readMetadataLocation(MemorySegment slots, long slot) {
        return slots.get(LONG, slot * SLOT_BYTES + METADATA_LOCATION_OFFSET);
    }

    static long readContentLocation(MemorySegment slots, long slot) {
        return Location.removeTag(readTaggedLocation(slots, slot));
    }

    static long readTaggedLocation(MemorySegment slots, long slot) {
        return slots.get(LONG, slot * SLOT_BYTES + CONTENT_LOCATION_OFFSET);
    }

    static boolean isOccupied(MemorySegment slots, long slot) {
        return readMetadataLocation(slots, slot) != Location.NONE;
    }

    static void readSlot(MemorySegment slots, long slot, IndexChange target) {
        target.setEntry(
                readPosition(slots, slot),
                readFingerprint(slots, slot),
                readMetadataLocation(slots, slot),
                readTaggedLocation(slots, slot));
        target.versionState.readFrom(slots, slot * SLOT_BYTES + BYTES);
    }

    static void writeSlot(MemorySegment slots, long slot, IndexChange change) {
        slots.set(INT, slot * SLOT_BYTES, (int) change.position);
        slots.set(LONG, slot * SLOT_BYTES + FINGERPRINT_OFFSET, change.fingerprint);
        slots.set(LONG, slot * SLOT_BYTES + METADATA_LOCATION_OFFSET, change.metadataLocation);
        slots.set(LONG, slot * SLOT_BYTES + CONTENT_LOCATION_OFFSET, change.getTaggedLocation());
        change.versionState.writeTo(slots, slot * SLOT_BYTES + BYTES);
    }

    /** Returns the record that holds the current version. */
    public long getVersionLocation() {
        return inheritsAttributes ? contentLocation : metadataLocation;
    }

    public boolean hasSeparateContent() {
        return hasSeparateContent(metadataLocation, contentLocation);
    }

    /** Returns whether the entry has metadata but no content record. */
    public boolean lacksContent() {
        return contentLocation == Location.NONE;
    }

    static boolean hasSeparateContent(long metadataLocation, long contentLocation) {
        return contentLocation != metadataLocation && contentLocation != Location.NONE;
    }

    /** Reports each distinct record that an entry refers to. */
    static void forEachLocation(long metadataLocation, long contentLocation, LongConsumer consumer) {
        if (metadataLocation != Location.NONE) {
            consumer.accept(metadataLocation);
        }
        if (hasSeparateContent(metadataLocation, contentLocation)) {
            consumer.accept(contentLocation);
        }
    }
}
