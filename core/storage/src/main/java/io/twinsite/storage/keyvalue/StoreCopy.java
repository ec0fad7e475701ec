package io.twinsite.storage.keyvalue;

import io.twinsite.storage.DamagedPartitionException;
import io.twinsite.storage.KeyRange;
import io.twinsite.storage.TableRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Copies the readable records of a database into a new one, in steps. Commits may run between the steps if they go to
 * both databases: each step copies current values, so their order does not matter.
 */
final class StoreCopy {
    private static final int STEP_BYTES = 4 << 20;
    private static final int BYTES_PER_SEEK = 16 << 10;
    private static final int BYTES_PER_DAMAGE_SEARCH = 1 << 20;

    private final RocksStore target;
    private final int partitionCount;
    private KeySpace space = new KeySpace(0, 0);
    private byte[] nextKey = space.getStartKey();

    /** Follows the last record that was read from the current key space. */
    private byte[] intactEndKey = nextKey;

    StoreCopy(RocksStore target, int partitionCount) {
        this.target = target;
        this.partitionCount = partitionCount;
    }

    RocksStore getTarget() {
        return target;
    }

    boolean isComplete() {
        return space.partition() == partitionCount;
    }

    /** Copies a few MiB. An unreadable range is skipped, and recorded as lost. */
    void copyNextRecords(RocksStore source) {
        var records = new ArrayList<TableRecord>();
        for (long remainingBytes = STEP_BYTES; remainingBytes > 0 && !isComplete(); ) {
            try {
                remainingBytes = readRecords(source, records, remainingBytes - BYTES_PER_SEEK);
            } catch (DamagedPartitionException _) {
                skipDamage(source);
                remainingBytes -= BYTES_PER_DAMAGE_SEARCH;
            }
        }
        if (!records.isEmpty()) {
            target.commitBatch(batch -> records.forEach(record -> batch.putValue(record.key(), record.value())));
        }
    }

    /** Reads from the current key space, and returns what remains of {@code maxBytes}. */
    private long readRecords(KeyValueReader source, List<TableRecord> records, long maxBytes) {
        if (space.spaceId() == KeySpace.PARTITION_STATE) {
            // Unlike a scan, a lookup reads no file that is older than the key's latest value.
            byte[] state = source.getValue(nextKey);
            if (state != null) {
                records.add(new TableRecord(nextKey, state));
            }
            startNextSpace();
            return maxBytes;
        }
        long remainingBytes = maxBytes;
        try (var cursor = source.openCursor(nextKey, space.getEndKey())) {
            do {
                TableRecord record = cursor.readNext();
                if (record == null) {
                    startNextSpace();
                    break;
                }
                records.add(record);
                nextKey = KeySpace.getNextKey(record.key());
                intactEndKey = nextKey;
                remainingBytes -= record.key().length + record.value().length;
            } while (remainingBytes > 0);
        }
        return remainingBytes;
    }

    private void skipDamage(RocksStore source) {
        nextKey = space.spaceId() == KeySpace.PARTITION_STATE ? space.getEndKey() : source.findEndOfDamage(nextKey);
        target.addLostRange(new KeyRange(intactEndKey, nextKey));
        if (Arrays.equals(nextKey, space.getEndKey())) {
            startNextSpace();
        }
    }

    private void startNextSpace() {
        space = space.spaceId() + 1 < KeySpace.PARTITION_SPACE_COUNT
                ? new KeySpace(space.partition(), space.spaceId() + 1)
                : new KeySpace(space.partition() + 1, 0);
        nextKey = space.getStartKey();
        intactEndKey = nextKey;
    }
}
