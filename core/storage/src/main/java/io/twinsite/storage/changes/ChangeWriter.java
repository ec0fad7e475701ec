package io.twinsite.storage.changes;

import io.twinsite.model.ByteWriter;
import io.twinsite.model.CollectionName;
import io.twinsite.model.Site;
import java.util.Arrays;

/** Encodes changes for a {@link ChangeView}. It is reusable, and allocates only while its buffer grows. */
public final class ChangeWriter {
    private final ByteWriter bytes = new ByteWriter(512);
    private long baseTimestamp;
    private int baseKeyLength;
    private int count;

    public void writeChange(
            int kind,
            CollectionName collection,
            byte[] keyBuffer,
            int keyOffset,
            int keyLength,
            long timestamp,
            Site site,
            long cas) {
        if (count++ == 0) {
            baseTimestamp = timestamp;
            baseKeyLength = keyLength;
            bytes.writeLong(timestamp);
            bytes.writeByte(keyLength);
            bytes.writeRaw(keyBuffer, keyOffset, keyLength);
        }
        int mismatchIndex = Arrays.mismatch(
                bytes.getBuffer(),
                ChangeView.BASE_KEY_OFFSET,
                ChangeView.BASE_KEY_OFFSET + baseKeyLength,
                keyBuffer,
                keyOffset,
                keyOffset + keyLength);
        int prefixLength = mismatchIndex < 0 ? keyLength : mismatchIndex;
        bytes.writeByte(kind
                | (site.getId() << ChangeView.SITE_SHIFT)
                | (cas == timestamp ? 0 : ChangeView.CAS_FLAG)
                | (collection.isDefault() ? 0 : ChangeView.COLLECTION_FLAG));
        if (!collection.isDefault()) {
            collection.writeTo(bytes);
        }
        bytes.writeByte(prefixLength);
        bytes.writeByte(keyLength - prefixLength);
        bytes.writeRaw(keyBuffer, keyOffset + prefixLength, keyLength - prefixLength);
        writeTimestamp(timestamp);
        if (cas != timestamp) {
            writeTimestamp(cas);
        }
    }

    public int getCount() {
        return count;
    }

    public byte[] toByteArray() {
        return bytes.toByteArray();
    }

    byte[] getBuffer() {
        return bytes.getBuffer();
    }

    int getSizeBytes() {
        return bytes.getSize();
    }

    void clear() {
        bytes.clear();
        count = 0;
    }

    private void writeTimestamp(long timestamp) {
        long difference = (timestamp >>> ChangeView.COUNTER_BITS) - (baseTimestamp >>> ChangeView.COUNTER_BITS);
        bytes.writeVarLong((difference << 1) ^ (difference >> (Long.SIZE - 1)));
        bytes.writeVarLong(timestamp & ((1 << ChangeView.COUNTER_BITS) - 1));
    }
}
