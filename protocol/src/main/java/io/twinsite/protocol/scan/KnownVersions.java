package io.twinsite.protocol.scan;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.MalformedDataException;
import io.twinsite.model.Site;
import java.util.Arrays;

/** The versions of the live documents that a client holds, by ascending scan position. */
public final class KnownVersions {
    public static final int MAX_COUNT = 16_384;
    public static final int ENTRY_BYTES = Integer.BYTES + Long.BYTES;

    private long[] positions = new long[0];

    /** A timestamp, which is never negative, with the site in its sign bit. */
    private long[] versions = new long[0];

    private int count;

    static KnownVersions readFrom(ByteReader reader) {
        var known = new KnownVersions();
        for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
            known.addEntry(Integer.toUnsignedLong(reader.readInt()), reader.readLong());
        }
        return known;
    }

    void writeTo(ByteWriter writer) {
        writer.writeVarLong(count);
        for (int index = 0; index < count; index++) {
            writer.writeInt((int) positions[index]);
            writer.writeLong(versions[index]);
        }
    }

    public int getCount() {
        return count;
    }

    /** Requires a position above all earlier ones. */
    public void addVersion(long position, long timestamp, Site site) {
        addEntry(position, encodeVersion(timestamp, site));
    }

    /** Returns the index of {@code position}, or a negative value if it is absent. */
    public int findIndex(long position) {
        return Arrays.binarySearch(positions, 0, count, position);
    }

    /** Returns the index of the first entry at or after {@code position}. */
    public int findLowerBound(long position) {
        int index = findIndex(position);
        return index < 0 ? -index - 1 : index;
    }

    public boolean hasVersion(long position, long timestamp, Site site) {
        int index = findIndex(position);
        return index >= 0 && versions[index] == encodeVersion(timestamp, site);
    }

    private void addEntry(long position, long version) {
        if (count == MAX_COUNT || (count > 0 && position <= positions[count - 1])) {
            throw new MalformedDataException(
                    "known versions must ascend, up to a limit: position=%d, count=%d, limit=%d"
                            .formatted(position, count + 1, MAX_COUNT));
        }
        if (count == positions.length) {
            positions = Arrays.copyOf(positions, 2 * count + 1);
            versions = Arrays.copyOf(versions, positions.length);
        }
        positions[count] = position;
        versions[count++] = version;
    }

    private static long encodeVersion(long timestamp, Site site) {
        return site == Site.WEST ? timestamp | Long.MIN_VALUE : timestamp;
    }
}
