package io.twinsite.partition.lock;

import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import io.twinsite.model.WinnerContent;
import io.twinsite.partition.api.BodyScan;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.conflict.LoserBases;
import io.twinsite.partition.document.BaseDocument;
import io.twinsite.partition.document.Failures;
import io.twinsite.partition.document.LocalWriter;
import io.twinsite.partition.state.HeaderField;
import io.twinsite.scheduler.WorkQueue;
import io.twinsite.storage.DamagedDocumentException;
import io.twinsite.storage.PendingLoads;
import org.jspecify.annotations.Nullable;

/** Gives each local write at the head of one queue its outcome: applied, logged, or answered with its failure. */
final class QueuedWriteApplier {
    private final LockServices services;
    private final LocalWriter localWriter;
    private final Key key;
    private final LockRecord lockRecord;
    private final LoserBases loserBases;

    /** The entries before this position were queued by an earlier leadership. */
    private final long inheritedEndPosition;

    private boolean isHeadInherited;

    /** The scan for the patch at the head, while it is in progress. */
    private @Nullable BodyScan headScan;

    /** The document on which the head is evaluated if it loses to the holder. */
    private @Nullable BaseDocument headBase;

    QueuedWriteApplier(LockServices services, Key key, LockRecord lockRecord, LoserBases loserBases) {
        this.services = services;
        this.localWriter = services.localWriter();
        this.key = key;
        this.lockRecord = lockRecord;
        this.loserBases = loserBases;
        this.inheritedEndPosition = lockRecord.tailPosition;
    }

    boolean isScanning() {
        return headScan != null;
    }

    /** Reads what the head {@code write} needs and starts its scan, or returns false while that is being loaded. */
    boolean tryPrepareWrite(Request.Write write, PendingLoads loads) {
        if (!write.update().needsContent()) {
            return true;
        }
        var holder = findWinningHolder(write, lockRecord.headPosition);
        if (holder == null) {
            if (LocalWriter.checkCondition(
                            key, write.condition(), services.documents().getMetadata(key))
                    == null) {
                headScan = localWriter.getTransformer().startScan(write);
            }
            return true;
        }
        var previousLoser = lockRecord.loserTimestamp == 0 ? null : createVersion(lockRecord.loserTimestamp);
        var content = loads.tryRead(
                services.state().getContext().getStorage(), () -> loserBases.readBase(holder.version(), previousLoser));
        if (content == null) {
            return false;
        }
        if (content.state() != WinnerContent.State.UNAVAILABLE) {
            var metadata = new DocumentMetadata(
                    Version.NONE,
                    VersionVector.EMPTY,
                    content.state() == WinnerContent.State.DELETED,
                    0,
                    0,
                    services.documents().getMetadata(key).localAttributes());
            headBase = new BaseDocument(metadata, content::content);
            headScan = localWriter.getTransformer().startScan(write, headBase);
        }
        return true;
    }

    /** Returns false if the head's scan needs another batch. */
    boolean tryCompleteScan(WorkQueue workQueue) {
        while (headScan != null && !headScan.runStep()) {
            workQueue.consumeBudget(BodyScan.STEP_BYTES);
            if (!workQueue.hasBudget()) {
                return false;
            }
        }
        return true;
    }

    /** Applies the prepared write. Unless {@code hasClient}, the log takes the place of a failure response. */
    Response applyWrite(DeferredWrite.Local local, long position, boolean hasClient) {
        Request.Write write = headScan == null ? local.write() : headScan.getWrite();
        var base = headBase;
        headScan = null;
        headBase = null;
        var cap = lockRecord.arrivalCap;
        long arrivalTimestamp =
                cap == null ? local.arrivalTimestamp() : cap.limitTimestamp(position, local.arrivalTimestamp());
        isHeadInherited = position < inheritedEndPosition && mayPrecedeRestart(arrivalTimestamp);
        var holder = findWinningHolder(write, position);
        if (holder == null) {
            long timestamp = Math.max(arrivalTimestamp, lockRecord.reservedTimestamp + 1);
            return hasClient ? applyUnlessDamaged(write, timestamp) : applyOrRecordWrite(write, timestamp);
        }
        var version = createVersion(
                cap == null
                        ? holder.getLoserTimestamp(position, arrivalTimestamp)
                        : holder.getCappedLoserTimestamp(position));
        if (localWriter.recordLoss(write, base, version, holder.version(), holder.vector())) {
            lockRecord.loserTimestamp = version.timestamp();
        }
        return Failures.ofLostToHolder(key, version);
    }

    /** A write that arrived after the last restart is in no forgotten history, so it is no replay. */
    private boolean mayPrecedeRestart(long arrivalTimestamp) {
        long restartTimestamp = services.state().getValue(HeaderField.RESTART_TIMESTAMP);
        return restartTimestamp == 0 || arrivalTimestamp <= restartTimestamp;
    }

    private @Nullable HolderWrite findWinningHolder(Request.Write write, long position) {
        var holder = lockRecord.holderWrite;
        return holder != null && position < holder.endPosition() && localWriter.isBlindWrite(write) ? holder : null;
    }

    private Response applyOrRecordWrite(Request.Write write, long arrivalTimestamp) {
        // An import creates no record (rule 6), which would show its attributes to the other site.
        if (!write.isUnconditional() || (write.update() instanceof Update.Edit edit && edit.needsOnlyMetadata())) {
            return applyUnlessDamaged(write, arrivalTimestamp);
        }
        // The document existed on arrival. A second tombstone keeps this delete ahead of an older re-creation.
        var accepted = write.update() instanceof Update.Delete
                ? new Request.Write(key, write.update(), Condition.NONE)
                : write;
        Response response = applyUnlessDamaged(accepted, arrivalTimestamp);
        if (response instanceof Response.Failure failure) {
            localWriter.recordFailure(write, failure, createVersion(reserveTimestamp(arrivalTimestamp)));
        }
        return response;
    }

    private Response applyUnlessDamaged(Request.Write write, long arrivalTimestamp) {
        try {
            return localWriter.applyWrite(write, arrivalTimestamp, isHeadInherited);
        } catch (DamagedDocumentException _) {
            return services.damageCheck().createFailure(key);
        }
    }

    /** Returns a timestamp that no other write to the document has or will get, without changing its version. */
    private long reserveTimestamp(long arrivalTimestamp) {
        var documents = services.documents();
        long timestamp = Math.max(arrivalTimestamp, documents.getTimestampFloor(documents.getMetadata(key)) + 1);
        // A document that is dated beyond the clock counts up from its version, and never gets the clock's value.
        timestamp = Math.min(timestamp, services.partitionClock().issueTimestamp());
        lockRecord.reservedTimestamp = timestamp;
        return timestamp;
    }

    private Version createVersion(long timestamp) {
        return new Version(timestamp, services.state().getContext().getSite());
    }
}
