package io.twinsite.storage.keyvalue;

import io.twinsite.storage.KeyRange;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The keys that start with one partition number (2 bytes) and one space ID (1 byte).
 *
 * @param spaceId a record table's ID, or one of this class's constants
 */
public record KeySpace(int partition, int spaceId) {
    /** The table with one row for each conflict record, whose deletions therefore count the purged records. */
    public static final int CONFLICT_IDS = 0;

    // The two tables whose values are large, and are deleted in about the order of their writing.
    public static final int CONFLICT_RECORDS = 12;
    public static final int CONFLICT_COPIES = 7;

    public static final int PARTITION_STATE = 16;
    public static final int MUTATIONS = 17;
    public static final int INDEX_BLOCKS = 19;

    /** See {@link io.twinsite.storage.migration.RocksIndexRows}. */
    public static final int INDEX_SLICES = 20;

    /** See {@link io.twinsite.storage.migration.RocksIndexRows}. */
    public static final int INDEX_JOURNAL = 21;

    public static final int FINGERPRINT_SEED = 22;

    /** The key spaces below this ID hold a partition's state. */
    public static final int PARTITION_SPACE_COUNT = FINGERPRINT_SEED;

    private static final int PREFIX_BYTES = 3;

    public static KeySpace ofKey(byte[] key) {
        return new KeySpace(Short.toUnsignedInt(ByteBuffer.wrap(key).getShort()), getSpaceId(key));
    }

    public boolean holdsConflictContents() {
        return spaceId == CONFLICT_RECORDS || spaceId == CONFLICT_COPIES;
    }

    public static int getSpaceId(byte[] key) {
        return key[PREFIX_BYTES - 1];
    }

    public static byte[] getSuffix(byte[] key) {
        return Arrays.copyOfRange(key, PREFIX_BYTES, key.length);
    }

    /** Returns the number that {@link #createKey(long)} encoded. */
    public static long getNumber(byte[] key) {
        return ByteBuffer.wrap(key).getLong(PREFIX_BYTES);
    }

    /** Returns the lowest key above {@code key} that its key space can hold. */
    public static byte[] getNextKey(byte[] key) {
        return getSpaceId(key) == MUTATIONS
                ? ofKey(key).createKey(getNumber(key) + 1)
                : Arrays.copyOf(key, key.length + 1);
    }

    /** Returns the bounds of all key spaces of {@code partition}. */
    public static KeyRange getPartitionBounds(int partition) {
        return new KeyRange(
                new KeySpace(partition, 0).getStartKey(), new KeySpace(partition, PARTITION_SPACE_COUNT).getStartKey());
    }

    public KeyRange getRange() {
        return new KeyRange(getStartKey(), getEndKey());
    }

    public byte[] createKey(byte[] suffix) {
        return allocateKey(suffix.length).put(suffix).array();
    }

    /** Returns a key that sorts by the non-negative {@code number}. */
    public byte[] createKey(long number) {
        return allocateKey(Long.BYTES).putLong(number).array();
    }

    public byte[] getStartKey() {
        return allocateKey(0).array();
    }

    /** Returns the exclusive upper bound. */
    public byte[] getEndKey() {
        return new KeySpace(partition, spaceId + 1).getStartKey();
    }

    private ByteBuffer allocateKey(int suffixBytes) {
        return ByteBuffer.allocate(PREFIX_BYTES + suffixBytes)
                .putShort((short) partition)
                .put((byte) spaceId);
    }
}
