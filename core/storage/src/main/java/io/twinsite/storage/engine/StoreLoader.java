package io.twinsite.storage.engine;

import io.twinsite.storage.ReadScope;
import io.twinsite.storage.TableRecord;
import io.twinsite.storage.keyvalue.KeySpace;
import io.twinsite.storage.keyvalue.KeyValueReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Makes a shard's non-blocking reads of the store on a background thread first. The store cannot tell whether a record
 * is in the page cache, so only one that was just loaded counts as resident. The shard reads the store itself
 * afterwards, so a load can never make a result stale.
 */
final class StoreLoader {
    private static final int MIN_WINDOW_BYTES = 16 << 10;
    private static final int MIN_BACKLOG_WINDOW_BYTES = 128 << 10;
    private static final int MAX_WINDOW_BYTES = 1 << 20;
    private static final int WINDOW_GROWTH_FACTOR = 4;

    /** Limits the number of small records in a window. */
    private static final int OVERHEAD_BYTES_PER_RECORD = 64;

    private final KeyValueReader store;
    private final ReadScope scope;
    private final Executor threads;
    private final TreeMap<byte[], Window> windowsByStartKey = new TreeMap<>(Arrays::compareUnsigned);

    /** Consecutive records up to the exclusive {@code endKey}. */
    private record Window(int sizeBytes, CompletableFuture<byte[]> endKey) {}

    private record KeyListId(ByteBuffer firstKey, ByteBuffer lastKey, int keyCount) {}

    StoreLoader(KeyValueReader store, ReadScope scope, Executor threads) {
        this.store = store;
        this.scope = scope;
        this.threads = threads;
    }

    /** Wraps the store or a snapshot of it. Loads always read the store, because a snapshot may close meanwhile. */
    Reader wrapReader(KeyValueReader source) {
        return new Reader(source);
    }

    private void requireKeys(List<byte[]> keys, int maxBytes) {
        var loadId = new KeyListId(ByteBuffer.wrap(keys.getFirst()), ByteBuffer.wrap(keys.getLast()), keys.size());
        ReadScope.throwIfRunning(scope.getOrStartLoad(
                loadId,
                () -> ReadScope.submitRead(
                        threads, () -> readRecords(store, keys, maxBytes).size(), 0)));
    }

    /** Returns the end of a loaded window that holds the first record from {@code key} on, if there is such a record. */
    private byte[] requireWindow(byte[] key) {
        int sizeBytes = KeySpace.getSpaceId(key) == KeySpace.MUTATIONS ? MIN_BACKLOG_WINDOW_BYTES : MIN_WINDOW_BYTES;
        Window previous = findPrecedingWindow(key);
        if (previous != null) {
            ReadScope.throwIfRunning(previous.endKey());
            if (containsKey(previous, key)) {
                return previous.endKey().join();
            }
            sizeBytes = Math.min(MAX_WINDOW_BYTES, previous.sizeBytes() * WINDOW_GROWTH_FACTOR);
        }
        CompletableFuture<byte[]> endKey = startWindow(key, sizeBytes);
        ReadScope.throwIfRunning(endKey);
        return endKey.join();
    }

    private @Nullable Window findPrecedingWindow(byte[] key) {
        var entry = windowsByStartKey.floorEntry(key);
        return entry != null && KeySpace.ofKey(entry.getKey()).equals(KeySpace.ofKey(key)) ? entry.getValue() : null;
    }

    private static boolean containsKey(@Nullable Window preceding, byte[] key) {
        return preceding != null
                && preceding.endKey().isDone()
                && Arrays.compareUnsigned(key, preceding.endKey().join()) < 0;
    }

    private CompletableFuture<byte[]> startWindow(byte[] startKey, int sizeBytes) {
        byte[] spaceEndKey = KeySpace.ofKey(startKey).getEndKey();
        var endKey = ReadScope.submitRead(threads, () -> readWindow(startKey, spaceEndKey, sizeBytes), spaceEndKey);
        windowsByStartKey.put(startKey, new Window(sizeBytes, endKey));
        scope.trackLoad(endKey, () -> windowsByStartKey.remove(startKey));
        return endKey;
    }

    private byte[] readWindow(byte[] startKey, byte[] spaceEndKey, int sizeBytes) {
        try (var cursor = store.openCursor(startKey, spaceEndKey)) {
            long byteCount = 0;
            for (TableRecord record = cursor.readNext(); record != null; record = cursor.readNext()) {
                byteCount += OVERHEAD_BYTES_PER_RECORD + record.key().length + record.value().length;
                if (byteCount >= sizeBytes) {
                    return record.getSuccessorKey();
                }
            }
            return spaceEndKey;
        }
    }

    static List<TableRecord> readRecords(KeyValueReader source, List<byte[]> keys, int maxBytes) {
        var records = new ArrayList<TableRecord>();
        long byteCount = 0;
        for (int index = 0; index < keys.size() && byteCount < maxBytes; index++) {
            byte[] value = source.getValue(keys.get(index));
            if (value != null) {
                records.add(new TableRecord(keys.get(index), value));
                byteCount += value.length;
            }
        }
        return records;
    }

    /** Throws {@link io.twinsite.storage.NotResidentException} from a non-blocking read that no load has preceded. */
    final class Reader implements KeyValueReader {
        private final KeyValueReader source;

        private Reader(KeyValueReader source) {
            this.source = source;
        }

        /** Reads {@code keys} from {@code buffer}, which is layered over this reader, after one load for all of them. */
        List<TableRecord> getRecords(KeyValueReader buffer, List<byte[]> keys, int maxBytes) {
            if (scope.isNonBlocking() && !keys.isEmpty()) {
                requireKeys(keys, maxBytes);
            }
            return scope.runRead(/* isReadNonBlocking= */ false, () -> readRecords(buffer, keys, maxBytes));
        }

        @Override
        public byte @Nullable [] getValue(byte[] key) {
            if (scope.isNonBlocking() && !containsKey(findPrecedingWindow(key), key)) {
                requireKeys(List.of(key), Integer.MAX_VALUE);
            }
            return source.getValue(key);
        }

        @Override
        public Cursor openCursor(byte[] fromKey, byte[] toKey) {
            if (!scope.isNonBlocking()) {
                return source.openCursor(fromKey, toKey);
            }
            byte[] firstEndKey = requireWindow(fromKey);
            Cursor cursor = source.openCursor(fromKey, toKey);
            return new Cursor() {
                private byte[] nextKey = fromKey;
                private byte[] windowEndKey = firstEndKey;

                @Override
                public @Nullable TableRecord readNext() {
                    if (Arrays.compareUnsigned(nextKey, windowEndKey) >= 0) {
                        windowEndKey = requireWindow(nextKey);
                    }
                    TableRecord record = cursor.readNext();
                    if (record != null) {
                        nextKey = record.getSuccessorKey();
                    }
                    return record;
                }

                @Override
                public void close() {
                    cursor.close();
                }
            };
        }
    }
}
