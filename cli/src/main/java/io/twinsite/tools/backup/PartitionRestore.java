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
import org.jspecify.annotations.Nullable;

/** Joins a backup's documents with a scan of one partition, and counts or writes those that differ. */
final class PartitionRestore {
    private final PartitionScan scan;
    private final long planSequence;
    private final BiConsumer<ContentWrite, Consumer<WriteOutcome>> writer;
    private @Nullable ScannedDocument nextCurrent;
    private RestoreReport.KeySample created = RestoreReport.KeySample.EMPTY;
    private RestoreReport.KeySample replaced = RestoreReport.KeySample.EMPTY;
    private RestoreReport.KeySample skipped = RestoreReport.KeySample.EMPTY;
    private long identicalCount;
    private long extraCount;

    /** A document whose change sequence exceeds {@code planSequence} is skipped, because no plan has announced it. */
    PartitionRestore(PartitionScan scan, long planSequence, BiConsumer<ContentWrite, Consumer<WriteOutcome>> writer) {
        this.scan = scan;
        this.planSequence = planSequence;
        this.writer = writer;
        this.nextCurrent = scan.readDocument();
    }

    /** Calls must be in scan order. */
    void restoreDocument(ScanKey scanKey, Content content) {
        Key key = scanKey.key();
        ScannedDocument current = advanceScan(scanKey);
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
        var _ = advanceScan(null);
    }

    RestoreReport getReport() {
        return new RestoreReport(created, replaced, skipped, identicalCount, extraCount);
    }

    /** Passes the site's documents up to {@code scanKey}, or all if it is null, and returns the one with that key. */
    private @Nullable ScannedDocument advanceScan(@Nullable ScanKey scanKey) {
        while (nextCurrent != null && (scanKey == null || nextCurrent.scanKey().compareTo(scanKey) <= 0)) {
            ScannedDocument current = nextCurrent;
            nextCurrent = scan.readDocument();
            if (current.scanKey().equals(scanKey)) {
                return current;
            }
            if (current.content() != null) {
                extraCount++;
            }
        }
        return null;
    }

    // Only a write without attributes or a condition succeeds without reading the lost document.
    private void replaceLostDocument(Key key, Content content) {
        if (!content.userAttributes().equals(Attributes.EMPTY)) {
            writer.accept(
                    new ContentWrite(key, Content.ofRaw(content.flags(), content.body()), ContentWrite.Mode.UPSERT),
                    _ -> {});
        }
        submitWrite(new ContentWrite(key, content, ContentWrite.Mode.UPSERT));
    }

    private void submitWrite(ContentWrite write) {
        writer.accept(write, outcome -> {
            if (outcome.status() == WriteOutcome.Status.REJECTED) {
                skipped = skipped.withKey(write.key());
            } else if (outcome.status() != WriteOutcome.Status.WRITTEN) {
                throw new ToolException("the restore stopped at a failed write; run it again to continue: key=%s, %s"
                        .formatted(write.key(), outcome.detail()));
            } else if (write.mode() == ContentWrite.Mode.INSERT) {
                created = created.withKey(write.key());
            } else {
                replaced = replaced.withKey(write.key());
            }
        });
    }
}
