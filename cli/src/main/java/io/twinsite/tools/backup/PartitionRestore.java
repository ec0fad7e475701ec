package io.twinsite.tools.backup;

import io.twinsite.model.Attributes;
import io.twinsite.model.Content;
import io.twinsite.model.Key;
import io.twinsite.protocol.scan.ScanKey;
import io.twinsite.protocol.scan.ScannedDocument;
import io.twinsite.tools.ToolException;
import io.twinsite.tools.load.ContentWrite;
import io.twinsite.tools.load.WriteOutcome;
import io.twinsite.tools.scan.PartitionScan;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Joins a backup's documents with a scan of one partition, and counts or writes those that differ. */
final class PartitionRestore {
    private final PartitionScan scan;
    private final long planSequence;
    private final BiConsumer<ContentWrite, Consumer<WriteOutcome>> writer;
    private final ScanJoin join;
    private RestoreReport.KeySample created = RestoreReport.KeySample.EMPTY;
    private RestoreReport.KeySample replaced = RestoreReport.KeySample.EMPTY;
    private RestoreReport.KeySample skipped = RestoreReport.KeySample.EMPTY;
    private RestoreReport.KeySample oversized = RestoreReport.KeySample.EMPTY;
    private long identicalCount;
    private long expiredCount;

    /** A document whose change sequence exceeds {@code planSequence} is skipped, because no plan has announced it. */
    PartitionRestore(PartitionScan scan, long planSequence, BiConsumer<ContentWrite, Consumer<WriteOutcome>> writer) {
        this.scan = scan;
        this.planSequence = planSequence;
        this.writer = writer;
        this.join = new ScanJoin(scan);
    }

    /** Calls must be in scan order. */
    void restoreDocument(ScanKey scanKey, Content content) {
        // Writing it would remove a document that has been touched or created again since.
        if (content.expiresBy(System.currentTimeMillis())) {
            expiredCount++;
            return;
        }
        Key key = scanKey.key();
        ScannedDocument current = join.advanceScan(scanKey);
        if (current != null && content.equals(current.content())) {
            identicalCount++;
        } else if (current != null && current.changeSequence() > planSequence) {
            skipped = skipped.withKey(key);
        } else if (current != null && current.content() != null) {
            submitWrite(new ContentWrite(key, content, ContentWrite.Mode.REPLACE, current.cas()));
        } else if (scan.isLost(key)) {
            replaceLostDocument(key, content);
        } else {
            submitWrite(new ContentWrite(key, content, ContentWrite.Mode.INSERT));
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

    // Only a write without attributes or a condition succeeds without reading the lost document.
    private void replaceLostDocument(Key key, Content content) {
        if (!content.userAttributes().equals(Attributes.EMPTY)) {
            writer.accept(
                    new ContentWrite(
                            key,
                            Content.ofRaw(content.flags(), content.body()).withExpiry(content.expiryMillis()),
                            ContentWrite.Mode.UPSERT),
                    outcome -> requireDefiniteOutcome(key, outcome));
        }
        submitWrite(new ContentWrite(key, content, ContentWrite.Mode.UPSERT));
    }

    private static void requireDefiniteOutcome(Key key, WriteOutcome outcome) {
        if (outcome.status() != WriteOutcome.Status.WRITTEN && !outcome.isSkipped()) {
            throw new ToolException("the restore stopped at a failed write; run it again to continue: key=%s, %s"
                    .formatted(key, outcome.detail()));
        }
    }

    private void submitWrite(ContentWrite write) {
        writer.accept(write, outcome -> {
            if (outcome.status() == WriteOutcome.Status.TOO_LARGE) {
                oversized = oversized.withKey(write.key());
                return;
            }
            requireDefiniteOutcome(write.key(), outcome);
            if (outcome.isSkipped()) {
                skipped = skipped.withKey(write.key());
            } else if (write.mode() == ContentWrite.Mode.INSERT) {
                created = created.withKey(write.key());
            } else {
                replaced = replaced.withKey(write.key());
            }
        });
    }
}
