package io.twinsite.storage.index;

import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import io.twinsite.model.Attributes;
import io.twinsite.model.MetadataView;
import io.twinsite.model.RecordView;
import io.twinsite.model.Site;
import java.lang.foreign.MemorySegment;

/**
 * What an index entry caches of a document's metadata: its version, vector, CAS and whether it is deleted, and the {@link AttributeNames}
 * ID of its local attributes. Each of the two parts is exact or unknown.
 */
final class VersionState {
    static final int BYTES = 2 * Long.BYTES + Integer.BYTES;

    // A hybrid timestamp is a tick count and a 16-bit counter. Only counters below 256 are cached, which frees the
    // counter's high byte in each vector entry. Timestamps are not negative, which frees the sign bit.
    private static final int COUNTER_BITS = 16;
    private static final long BYTE_MASK = 0xFF;
    private static final long SPARE_BYTE_MASK = BYTE_MASK << Byte.SIZE;
    private static final long SIGN_MASK = Long.MIN_VALUE;
    private static final long SPARE_MASK = SIGN_MASK | SPARE_BYTE_MASK;

    private static final long DELETED_MASK = 0x80 << Byte.SIZE;
    private static final long NAME_ID_MASK = SPARE_BYTE_MASK & ~DELETED_MASK;

    /** The sign bit means that the version is known. The spare byte is the counter of the CAS. */
    long eastWord;

    /** The sign bit means that this entry is the version. The spare byte is the name ID, and a tombstone's mark. */
    long westWord;

    /** The unsigned number of ticks from the version to the CAS, which covers 78 hours. */
    int casTickCount;

    void clear() {
        eastWord = 0;
        westWord = 0;
        casTickCount = 0;
    }

    /** Keeps the name ID. The version becomes unknown if {@code document} does not fit. */
    void setVersion(RecordView document) {
        long east = document.getVectorEntry(Site.EAST);
        long west = document.getVectorEntry(Site.WEST);
        long cas = document.getCas();
        long tickCount = (cas >> COUNTER_BITS) - (document.getTimestamp() >> COUNTER_BITS);
        eastWord = 0;
        westWord &= NAME_ID_MASK;
        if (document.getTimestamp() == document.getVectorEntry(document.getSite())
                && ((east | west | cas) & SPARE_MASK) == 0
                && tickCount >>> Integer.SIZE == 0) {
            eastWord = SIGN_MASK | east | (cas & BYTE_MASK) << Byte.SIZE;
            westWord |= (document.getSite() == Site.WEST ? SIGN_MASK : 0)
                    | (document.isDeleted() ? DELETED_MASK : 0)
                    | west;
            casTickCount = (int) tickCount;
        }
    }

    boolean hasSameContent(VersionState other) {
        return eastWord == other.eastWord && westWord == other.westWord && casTickCount == other.casTickCount;
    }

    int getNameId() {
        return (int) ((westWord & NAME_ID_MASK) >>> Byte.SIZE);
    }

    void setNameId(int nameId) {
        westWord = (westWord & ~NAME_ID_MASK) | (long) nameId << Byte.SIZE;
    }

    boolean hasVersion() {
        return (eastWord & SIGN_MASK) != 0;
    }

    /** See {@link io.twinsite.storage.DocumentTable#tryReadCachedMetadata}. */
    boolean tryReadMetadata(MetadataView target) {
        if (!hasVersion()) {
            return false;
        }
        Site site = (westWord & SIGN_MASK) == 0 ? Site.EAST : Site.WEST;
        target.setVector(eastWord & ~SPARE_MASK, westWord & ~SPARE_MASK);
        target.setVersion(target.getVectorEntry(site), site);
        long casTicks = (target.timestamp() >> COUNTER_BITS) + Integer.toUnsignedLong(casTickCount);
        long cas = casTicks << COUNTER_BITS | (eastWord >>> Byte.SIZE & BYTE_MASK);
        target.setState((westWord & DELETED_MASK) != 0, cas, /* newChangeSequence= */ 0);
        target.setLocalAttributes(
                getNameId() == AttributeNames.NO_ATTRIBUTES ? Attributes.EMPTY : Attributes.INHERITED);
        return true;
    }

    void readFrom(MemorySegment memory, long offset) {
        eastWord = memory.get(JAVA_LONG_UNALIGNED, offset);
        westWord = memory.get(JAVA_LONG_UNALIGNED, offset + Long.BYTES);
        casTickCount = memory.get(JAVA_INT_UNALIGNED, offset + 2 * Long.BYTES);
    }

    void writeTo(MemorySegment memory, long offset) {
        memory.set(JAVA_LONG_UNALIGNED, offset, eastWord);
        memory.set(JAVA_LONG_UNALIGNED, offset + Long.BYTES, westWord);
        memory.set(JAVA_INT_UNALIGNED, offset + 2 * Long.BYTES, casTickCount);
    }
}
