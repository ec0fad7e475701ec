package io.twinsite.tools.load;

import io.twinsite.model.Content;
import io.twinsite.model.Key;
import io.twinsite.tools.ToolException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes records through a bounded window of concurrent requests. Records with equal keys keep their order. */
public final class BulkLoader {
    private static final int MAX_PENDING_COUNT = 8192;
    private static final int MAX_PENDING_BYTES = 32 << 20;
    private static final int MAX_LISTED_KEY_COUNT = 10;

    private final WriteWindow window;
    private final ContentWrite.Mode mode;
    private final List<String> supersededKeys = new ArrayList<>();
    private final List<String> skippedKeys = new ArrayList<>();
    private final KeyHistory keyHistory = new KeyHistory();
    private Predicate<Key> keyFilter = _ -> true;
    private long loadedCount;
    private long deletedCount;
    private long repeatedCount;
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

    /** Makes the load ignore the records whose key fails {@code keyFilter}. */
    public void setKeyFilter(Predicate<Key> keyFilter) {
        this.keyFilter = keyFilter;
    }

    /** Loads until the end of the input or the first error; {@code progressListener} gets the completed record count. */
    public LoadResult loadRecords(RecordReader reader, LongConsumer progressListener) throws IOException {
        long startNanos = System.nanoTime();
        String recordError = null;
        try {
            for (LoadRecord record = reader.readRecord();
                    record != null && writeError == null;
                    record = reader.readRecord()) {
                if (keyFilter.test(record.key())) {
                    submitWrite(record.lineNumber(), createWrite(record, reader.mayOmitCollections()));
                }
                progressListener.accept(loadedCount + deletedCount + skippedCount);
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
                deletedCount,
                skippedCount,
                List.copyOf(skippedKeys),
                repeatedCount,
                supersededCount,
                List.copyOf(supersededKeys),
                retriedCount,
                failedCount,
                elapsedMillis,
                error);
    }

    private ContentWrite createWrite(LoadRecord record, boolean mayOmitCollections) {
        Content content = record.content();
        if (record.sourceTimestamp() != 0) {
            return ContentWrite.ofMigration(record.key(), content, record.sourceTimestamp());
        }
        boolean overwrites = mode == ContentWrite.Mode.UPSERT;
        if (content == null && !overwrites) {
            throw new ToolException(
                    "line %d: a delete needs --overwrite: key=%s".formatted(record.lineNumber(), record.key()));
        }
        if (content == null) {
            return new ContentWrite(record.key(), Content.EMPTY, ContentWrite.Mode.DELETE);
        }
        if (mayOmitCollections && keyHistory.addRecord(record.key(), content.body())) {
            if (!overwrites) {
                throw new ToolException(
                        ("line %d: an earlier record has the same key and another body; pass --scope-field and --collection-field"
                                        + " if they are from different collections, or --overwrite to keep the last: key=%s")
                                .formatted(record.lineNumber(), record.key()));
            }
            repeatedCount++;
        }
        return new ContentWrite(record.key(), content, mode);
    }

    private void submitWrite(long lineNumber, ContentWrite write) {
        lastSentLineNumber = lineNumber;
        window.submitWrite(write, outcome -> {
            retriedCount += outcome.hadUnansweredAttempt() ? 1 : 0;
            if (outcome.status() == WriteOutcome.Status.WRITTEN && write.mode() == ContentWrite.Mode.DELETE) {
                deletedCount++;
            } else if (outcome.status() == WriteOutcome.Status.WRITTEN) {
                loadedCount++;
            } else if (outcome.status() == WriteOutcome.Status.REJECTED
                    && (write.mode() == ContentWrite.Mode.INSERT || write.sourceTimestamp() != 0)) {
                if (skippedCount++ < MAX_LISTED_KEY_COUNT) {
                    skippedKeys.add(write.key().toString());
                }
            } else if (outcome.status() == WriteOutcome.Status.SUPERSEDED) {
                if (supersededCount++ < MAX_LISTED_KEY_COUNT) {
                    supersededKeys.add(write.key().toString());
                }
            } else if (failedCount++ == 0) {
                writeError =
                        "line %d: the write failed: key=%s, %s".formatted(lineNumber, write.key(), outcome.detail());
            }
        });
    }
}
