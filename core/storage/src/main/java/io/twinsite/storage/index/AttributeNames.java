package io.twinsite.storage.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.RecordView;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Gives a one-byte ID to each of the first names that is the only local attribute of one of a partition's documents.
 * Thread-safe, and only a new name takes a lock.
 */
final class AttributeNames {
    /** The ID for several attributes, for a name that has no ID, and for attributes that were not read. */
    static final int UNKNOWN = 0;

    static final int NO_ATTRIBUTES = 1;

    private static final int FIRST_NAME_ID = 2;

    /** Bounds the linear search. */
    private static final int MAX_NAME_COUNT = 32;

    private static final int VARINT_BITS = 7;
    private static final int VARINT_MASK = (1 << VARINT_BITS) - 1;

    private volatile Name[] names = {};

    private static final class Name {
        final byte[] encoding;
        final String text;

        Name(byte[] encoding) {
            this.encoding = encoding;
            this.text = new String(encoding, UTF_8);
        }
    }

    int getOrAssignId(RecordView document) {
        if (document.getLocalAttributeBytes() == 0) {
            return NO_ATTRIBUTES;
        }
        byte[] buffer = document.getBuffer();
        int startOffset = document.getLocalAttributesOffset();
        // A negative byte starts the length of a name above 127 bytes.
        int nameBytes = buffer[startOffset];
        int valueOffset = startOffset + 1 + nameBytes;
        return nameBytes >= 0 && getEndOffset(buffer, valueOffset) == startOffset + document.getLocalAttributeBytes()
                ? getOrAssignId(buffer, startOffset + 1, valueOffset)
                : UNKNOWN;
    }

    private int getOrAssignId(byte[] buffer, int fromOffset, int toOffset) {
        int nameId = findId(buffer, fromOffset, toOffset);
        return nameId != UNKNOWN || names.length == MAX_NAME_COUNT ? nameId : assignId(buffer, fromOffset, toOffset);
    }

    private int findId(byte[] buffer, int fromOffset, int toOffset) {
        Name[] knownNames = names;
        for (int index = 0; index < knownNames.length; index++) {
            byte[] name = knownNames[index].encoding;
            if (Arrays.equals(name, 0, name.length, buffer, fromOffset, toOffset)) {
                return FIRST_NAME_ID + index;
            }
        }
        return UNKNOWN;
    }

    private synchronized int assignId(byte[] buffer, int fromOffset, int toOffset) {
        int nameId = findId(buffer, fromOffset, toOffset);
        if (nameId != UNKNOWN || names.length == MAX_NAME_COUNT) {
            return nameId;
        }
        Name[] newNames = Arrays.copyOf(names, names.length + 1);
        newNames[names.length] = new Name(Arrays.copyOfRange(buffer, fromOffset, toOffset));
        names = newNames;
        return FIRST_NAME_ID + newNames.length - 1;
    }

    int getCount() {
        return names.length;
    }

    /** Returns each name, after its length, in the order of the IDs. */
    byte[] encodeNames() {
        var writer = new ByteWriter();
        Arrays.stream(names).forEach(name -> writer.writeBytes(name.encoding));
        return writer.toByteArray();
    }

    /** Adds the names of a result of {@link #encodeNames}, which starts with those that are already known. */
    void decodeNames(byte[] encoding) {
        for (var reader = new ByteReader(encoding); reader.hasRemaining(); ) {
            byte[] name = reader.readBytes();
            getOrAssignId(name, 0, name.length);
        }
    }

    @Nullable
    String findName(int nameId) {
        return nameId >= FIRST_NAME_ID ? names[nameId - FIRST_NAME_ID].text : null;
    }

    // A ByteReader would be allocated for each import on each replica.
    private static int getEndOffset(byte[] buffer, int valueOffset) {
        int offset = valueOffset;
        int valueBytes = 0;
        do {
            valueBytes |= (buffer[offset] & VARINT_MASK) << (VARINT_BITS * (offset - valueOffset));
        } while (buffer[offset++] < 0);
        return offset + valueBytes;
    }
}
