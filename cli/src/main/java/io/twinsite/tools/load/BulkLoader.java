package io.twinsite.tools.load;

import io.twinsite.tools.ToolException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes records through a bounded window of concurrent requests. Records with equal keys keep their order. */
public final class BulkLoader {
    private static final int MAX_PENDING_COUNT = 4096;
    private static final int MAX_PENDING_BYTES = 32 << 20;
    private static final int MAX_LISTED_KEY_COUNT = 10;

    private final WriteWindow window;
    private final ContentWrite.Mode mode;
    private final List<String> supersededKeys = new ArrayList<>();
    private long loadedCount;
    private long skippedCount;
    private long supersededCount;
    private long retriedCount;
    private long failedCount;
    private long lastSentLineNumber;
    private @Nullable String writeError;

    public BulkLoader(Function<ContentWrite, CompletableFuture<WriteOutcome>> sender, boolean overwrite) {
        this.window = new WriteWindow(sender, MAX_PENDING_COUNT, MAX_PENDING_BYTES);
        this.mode = overwrite ? ContentWrite.Mode.UPSERT : ContentWrite.Mode.INSERT;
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
        window.completeWrites();
        long elapsedMillis = Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
        String error = Stream.of(
                        writeError == null
                                ? null
                                : writeError + "; the lines up to %d were sent".formatted(lastSentLineNumber),
                        recordError)
                .filter(Objects::nonNull)
                .reduce((first, second) -> first + "; " + second)
                .orElse(null);
        return new LoadResult(
                loadedCount,
                skippedCount,
                supersededCount,
                List.copyOf(supersededKeys),
                retriedCount,
                failedCount,
                elapsedMillis,
                error);
    }

    private void submitWrite(LoadRecord record) {
        lastSentLineNumber = record.lineNumber();
        window.submitWrite(new ContentWrite(record.key(), record.content(), mode), outcome -> {
            retriedCount += outcome.hadUnansweredAttempt() ? 1 : 0;
            if (outcome.status() == WriteOutcome.Status.WRITTEN) {
                loadedCount++;
            } else if (outcome.status() == WriteOutcome.Status.REJECTED && mode == ContentWrite.Mode.INSERT) {
                skippedCount++;
            } else if (outcome.status() == WriteOutcome.Status.SUPERSEDED) {
                if (supersededCount++ < MAX_LISTED_KEY_COUNT) {
                    supersededKeys.add(record.key().toString());
                }
            } else if (failedCount++ == 0) {
                writeError = "line %d: the write failed: key=%s, %s"
                        .formatted(record.lineNumber(), record.key(), outcome.detail());
            }
        });
    }
}
