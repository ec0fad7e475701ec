package io.twinsite.tools.backup;

import io.twinsite.model.Attributes;
import io.twinsite.model.Content;
import io.twinsite.model.Key;
import io.twinsite.model.RecordView;
import io.twinsite.protocol.scan.ScanEntry;
import io.twinsite.tools.ToolException;
import io.twinsite.tools.load.ContentWrite;
import io.twinsite.tools.load.WriteOutcome;
import io.twinsite.tools.scan.Dictionaries;
import io.twinsite.tools.scan.PartitionScan;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Joins a backup's documents with a scan of one partition, and counts or writes those that differ. */
final class PartitionRestore {
    private final PartitionScan scan;
    private final long planSequence;
    private final Dictionaries.Decoder backupDecoder;
    private final Dictionaries.Decoder siteDecoder;
    private final @Nullable BiConsumer<ContentWrite, Consumer<WriteOutcome>> writer;
    private final ScanJoin join;
    private RestoreReport.KeySample created = RestoreReport.KeySample.EMPTY;
    private RestoreReport.KeySample replaced = RestoreReport.KeySample.EMPTY;
    private RestoreReport.KeySample skipped = RestoreReport.KeySample.EMPTY;
    private RestoreReport.KeySample oversized = RestoreReport.KeySample.EMPTY;
    private long identicalCount;
    private long expiredCount;

    /**
     * A document whose change sequence exceeds {@code planSequence} is skipped, because no plan has announced it.
     *
     * @param writer null to count each write as successful, without making it
     */
    PartitionRestore(
            PartitionScan scan,
            long planSequence,
            Dictionaries.Decoder backupDecoder,
            Dictionaries.Decoder siteDecoder,
            @Nullable BiConsumer<ContentWrite, Consumer<WriteOutcome>> writer) {
        this.scan = scan;
        this.planSequence = planSequence;
        this.backupDecoder = backupDecoder;
        this.siteDecoder = siteDecoder;
        this.writer = writer;
        this.join = new ScanJoin(scan);
    }

    static boolean hasExpired(RecordView record) {
        return record.getExpiryMillis() != Content.NO_EXPIRY && record.getExpiryMillis() <= System.currentTimeMillis();
    }

    /** Calls must be in scan order. */
    void restoreDocument(ScanEntry entry) {
        RecordView record = entry.getRecord();
        // Writing it would remove a document that has been touched or created again since.
        if (hasExpired(record)) {
            expiredCount++;
            return;
        }
        RecordView current = join.advanceScan(entry);
        if (current != null && !current.isDeleted() && hasSameContent(record, current)) {
            identicalCount++;
        } else if (current != null && current.getChangeSequence() > planSequence) {
            skipped = skipped.withKey(record.getKey());
        } else if (current != null && !current.isDeleted()) {
            submitWrite(record, ContentWrite.Mode.REPLACE, current);
        } else if (scan.isLost(record)) {
            replaceLostDocument(record);
        } else {
            submitWrite(record, ContentWrite.Mode.INSERT, current);
        }
    }

    /** Counts the site's documents after the backup's last one. */
    void finishScan() {
        var _ = join.advanceScan(null);
    }

    RestoreReport getReport() {
        return new RestoreReport(
                created, replaced, skipped, oversized, identicalCount, expiredCount, join.getExtraCount());
    }

    private boolean hasSameContent(RecordView record, RecordView current) {
        return record.getContent().decodeContent().equals(current.getContent().decodeContent())
                || backupDecoder.decodeContent(record).equals(siteDecoder.decodeContent(current));
    }

    // Only a write without attributes or a condition succeeds without reading the lost document.
    private void replaceLostDocument(RecordView record) {
        Key key = record.getKey();
        Content content = backupDecoder.decodeContent(record);
        if (writer != null && !content.userAttributes().equals(Attributes.EMPTY)) {
            writer.accept(
                    new ContentWrite(
                            key,
                            Content.ofRaw(content.flags(), content.body()).withExpiry(content.expiryMillis()),
                            ContentWrite.Mode.UPSERT),
                    outcome -> requireDefiniteOutcome(key, outcome));
        }
        submitWrite(record, ContentWrite.Mode.UPSERT, null);
    }

    private static void requireDefiniteOutcome(Key key, WriteOutcome outcome) {
        if (outcome.status() != WriteOutcome.Status.WRITTEN && !outcome.isSkipped()) {
            throw new ToolException("the restore stopped at a failed write; run it again to continue: key=%s, %s"
                    .formatted(key, outcome.detail()));
        }
    }

    private void submitWrite(RecordView record, ContentWrite.Mode mode, @Nullable RecordView current) {
        Key key = record.getKey();
        if (writer == null) {
            countOutcome(key, mode, WriteOutcome.WRITTEN);
            return;
        }
        var write = new ContentWrite(
                key,
                backupDecoder.decodeContent(record),
                mode,
                current == null || current.isDeleted() ? 0 : current.getCas(),
                mode == ContentWrite.Mode.UPSERT
                        ? OptionalLong.empty()
                        : OptionalLong.of(current == null ? 0 : current.getTimestamp()));
        writer.accept(write, outcome -> countOutcome(key, mode, outcome));
    }

    private void countOutcome(Key key, ContentWrite.Mode mode, WriteOutcome outcome) {
        if (outcome.status() == WriteOutcome.Status.TOO_LARGE) {
            oversized = oversized.withKey(key);
            return;
        }
        requireDefiniteOutcome(key, outcome);
        if (outcome.isSkipped()) {
            skipped = skipped.withKey(key);
        } else if (mode == ContentWrite.Mode.INSERT) {
            created = created.withKey(key);
        } else {
            replaced = replaced.withKey(key);
        }
    }
}
