package io.twinsite.storage.changes;

import io.twinsite.model.ByteReader;
import io.twinsite.model.CollectionName;
import io.twinsite.model.Key;
import io.twinsite.model.Limits;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import java.util.Arrays;

/**
 * A reusable forward cursor over encoded changes: a base timestamp and key, then one record for each change. A record
 * refers only to the base, so the base followed by any range of the records is a valid input too.
 */
public final class ChangeView {
    public static final int PUT = 0;
    public static final int DELETE = 1;
    public static final int IMPORT = 2;
    public static final int EXPIRE = 3;

    static final int SITE_SHIFT = 3;
    static final int CAS_FLAG = 1 << 5;
    static final int COLLECTION_FLAG = 1 << 6;
    static final int COUNTER_BITS = 16;
    static final int BASE_KEY_OFFSET = Long.BYTES + 1;

    private static final int KIND_MASK = (1 << SITE_SHIFT) - 1;
    private static final int SITE_MASK = 3;

    private final byte[] key = new byte[Limits.MAX_KEY_BYTES];
    private ByteReader reader = new ByteReader(key, 0, 0);
    private int startOffset;
    private int baseBytes;
    private long baseTimestamp;
    private int flags;
    private CollectionName namedCollection = CollectionName.DEFAULT;
    private int prefixLength;
    private int suffixOffset;
    private int suffixLength;
    private long timestamp;
    private long cas;

    /** Moves before the first change of {@code records}, and returns this view. */
    public ChangeView wrap(byte[] records) {
        return wrap(records, 0, records.length);
    }

    ChangeView wrap(byte[] buffer, int offset, int length) {
        reader = new ByteReader(buffer, offset, length);
        startOffset = offset;
        baseTimestamp = reader.readLong();
        reader.skipBytes(reader.readByte());
        baseBytes = getPosition();
        return this;
    }

    /** Moves to the next change, or returns false if there is none. */
    public boolean readNext() {
        if (!reader.hasRemaining()) {
            return false;
        }
        flags = reader.readByte();
        if ((flags & COLLECTION_FLAG) != 0) {
            namedCollection = CollectionName.readFrom(reader);
        }
        prefixLength = reader.readByte();
        suffixLength = reader.readByte();
        suffixOffset = reader.skipBytes(suffixLength);
        timestamp = readTimestamp();
        cas = (flags & CAS_FLAG) == 0 ? timestamp : readTimestamp();
        return true;
    }

    public int getKind() {
        return flags & KIND_MASK;
    }

    public CollectionName getCollection() {
        return (flags & COLLECTION_FLAG) == 0 ? CollectionName.DEFAULT : namedCollection;
    }

    /** Returns an array that starts with the key, and is valid until the next call. */
    public byte[] readKeyBytes() {
        System.arraycopy(reader.getBuffer(), startOffset + BASE_KEY_OFFSET, key, 0, prefixLength);
        System.arraycopy(reader.getBuffer(), suffixOffset, key, prefixLength, suffixLength);
        return key;
    }

    public int getKeyLength() {
        return prefixLength + suffixLength;
    }

    public Key decodeKey() {
        return new Key(getCollection(), Arrays.copyOf(readKeyBytes(), getKeyLength()));
    }

    public long getTimestamp() {
        return timestamp;
    }

    public Site getSite() {
        return Site.fromId((flags >> SITE_SHIFT) & SITE_MASK);
    }

    public long getCas() {
        return cas;
    }

    /** Returns whether a remaining put or delete gave {@code expectedKey} that {@code version}. */
    boolean findVersion(Key expectedKey, Version version) {
        while (readNext()) {
            if (timestamp == version.timestamp()
                    && getSite() == version.site()
                    && getKind() != IMPORT
                    && decodeKey().equals(expectedKey)) {
                return true;
            }
        }
        return false;
    }

    /** Returns the distance of the next record from the start of the input. */
    int getPosition() {
        return reader.getPosition() - startOffset;
    }

    /** Moves forward to an earlier result of {@link #getPosition} for the same input. */
    void seekPosition(int position) {
        reader.skipBytes(position - getPosition());
    }

    void skipChanges(long count) {
        for (long index = 0; index < count; index++) {
            var _ = readNext();
        }
    }

    /** Returns the base and the records from {@code fromPosition} up to the present position. */
    byte[] copyRecords(int fromPosition) {
        int recordBytes = getPosition() - fromPosition;
        byte[] records = new byte[baseBytes + recordBytes];
        System.arraycopy(reader.getBuffer(), startOffset, records, 0, baseBytes);
        System.arraycopy(reader.getBuffer(), startOffset + fromPosition, records, baseBytes, recordBytes);
        return records;
    }

    private long readTimestamp() {
        long zigzag = reader.readVarLong();
        long difference = (zigzag >>> 1) ^ -(zigzag & 1);
        return (((baseTimestamp >>> COUNTER_BITS) + difference) << COUNTER_BITS) | reader.readVarLong();
    }
}
