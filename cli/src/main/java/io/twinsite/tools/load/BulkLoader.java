package io.twinsite.tools.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinsite.model.Key;
import io.twinsite.protocol.kv.KvFrame;
import io.twinsite.protocol.kv.KvStatus;
import io.twinsite.tools.ToolException;
import io.twinsite.tools.kv.KvRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Writes records through a bounded window of concurrent requests. Records with equal keys keep their order. */
public final class BulkLoader {
    private static final int MAX_PENDING_COUNT = 4096;
    private static final int MAX_PENDING_BYTES = 32 << 20;

    private record PendingWrite(LoadRecord record, CompletableFuture<KvFrame> response) {}

    private final Function<KvRequest, CompletableFuture<KvFrame>> sender;
    private final boolean overwrite;
    private final LinkedHashMap<Key, PendingWrite> pendingWrites = new LinkedHashMap<>();
    private long pendingBytes;
    private long loadedCount;
    private long skippedCount;
    private long failedCount;
    private @Nullable String writeError;

    public BulkLoader(Function<KvRequest, CompletableFuture<KvFrame>> sender, boolean overwrite) {
        this.sender = sender;
        this.overwrite = overwrite;
    }

    /** Loads until the end of the input or the first error; {@code progressListener} gets the completed record count. */
    public LoadResult loadRecords(RecordReader reader, LongConsumer progressListener) throws IOException {
        long startNanos = System.nanoTime();
        String recordError = null;
        try {
            for (LoadRecord record = reader.readRecord();
                    record != null && writeError == null;
                    record = reader.readRecord()) {
                submitWrite(record);
                progressListener.accept(loadedCount + skippedCount);
            }
        } catch (ToolException e) {
            recordError = e.getMessage();
        }
        while (!pendingWrites.isEmpty()) {
            completeOldestWrite();
        }
        long elapsedMillis = Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
        return new LoadResult(
                loadedCount, skippedCount, failedCount, elapsedMillis, writeError == null ? recordError : writeError);
    }

    private void submitWrite(LoadRecord record) {
        while (pendingWrites.size() >= MAX_PENDING_COUNT
                || pendingBytes >= MAX_PENDING_BYTES
                || pendingWrites.containsKey(record.key())) {
            completeOldestWrite();
        }
        pendingWrites.put(record.key(), new PendingWrite(record, sendWrite(record)));
        pendingBytes += record.body().length;
    }

    private CompletableFuture<KvFrame> sendWrite(LoadRecord record) {
        return sender.apply(
                overwrite
                        ? KvRequest.ofUpsert(record.key(), record.body())
                        : KvRequest.ofInsert(record.key(), record.body()));
    }

    private void completeOldestWrite() {
        PendingWrite write = pendingWrites.pollFirstEntry().getValue();
        LoadRecord record = write.record();
        pendingBytes -= record.body().length;
        KvFrame response = write.response().join();
        if (response.partitionOrStatus() == KvStatus.AMBIGUOUS && writeError == null) {
            // A failover interrupted the write. If the insert did take effect, the retry counts as skipped.
            response = sendWrite(record).join();
        }
        int status = response.partitionOrStatus();
        if (status == KvStatus.SUCCESS) {
            loadedCount++;
        } else if (status == KvStatus.EXISTS && !overwrite) {
            skippedCount++;
        } else if (failedCount++ == 0) {
            writeError = "line %d: the write failed: key=%s, status=0x%02x, response=%s"
                    .formatted(record.lineNumber(), record.key(), status, new String(response.value(), UTF_8));
        }
    }
}
