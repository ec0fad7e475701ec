package io.twinsite.partition.lock;

import io.twinsite.model.Content;
import io.twinsite.model.Document;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.Limits;
import io.twinsite.model.Mutation;
import io.twinsite.model.Version;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.conflict.LoserBases;
import io.twinsite.partition.document.Failures;
import io.twinsite.partition.document.LocalWriter;
import io.twinsite.partition.proposal.BatchTask;
import io.twinsite.partition.proposal.CommitListener;
import io.twinsite.partition.proposal.LeaderClock;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.proposal.Replies;
import io.twinsite.partition.shard.StoreCounter;
import io.twinsite.partition.shard.TimerQueue;
import io.twinsite.partition.state.HeaderField;
import io.twinsite.partition.state.Table;
import io.twinsite.scheduler.WorkClass;
import io.twinsite.scheduler.WorkQueue;
import io.twinsite.storage.CorruptionException;
import io.twinsite.storage.DamagedDocumentException;
import io.twinsite.storage.PendingLoads;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The leader's view of one document that is locked or has a queue. */
final class DocumentLock {
    /** A batch ends once its effects reach this size, which a small entry may do by rewriting a large document. */
    private static final int MAX_BATCH_BYTES = 4 << 20;

    private static final int MIN_LARGE_WRITE_BYTES = 16 << 10;

    private static final long ROOM_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long REMOTE_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final LockServices services;
    private final LeaderState state;
    private final LeaderClock clock;
    private final Key key;
    private final LockRecord lockRecord;
    private final Runnable onRemoved;
    private final WriteQueue queue;
    private final HeldMismatches heldMismatches;
    private final HolderContent holderContent;
    private final LoserBases loserBases;
    private final QueuedWriteApplier applier;
    private final BatchTask drainTask;
    private final PendingLoads loads = new PendingLoads();
    private TimerQueue.@Nullable Timer expiryTimer;
    private @Nullable QueuedLock queuedLock;

    /** Whether P4's deadline may apply. It does not to replicated writes that were queued only for memory or a load. */
    private boolean mayHaveDeadline;

    /** The holder's requests that arrived before the expiry and have yet to execute. */
    private int waitingReleaseCount;

    /**
     * A lock request that waits for the entries before {@code position}. It is not replicated: after a failover no
     * client would receive its token.
     */
    private record QueuedLock(long position, Request.Lock request, Consumer<Response> callback) {}

    /** {@code onRemoved} runs when the document has neither a lock nor a queue any more. */
    DocumentLock(LockServices services, Key key, LockRecord lockRecord, Runnable onRemoved) {
        this.services = services;
        this.state = services.state();
        this.clock = state.getClock();
        this.key = key;
        this.lockRecord = lockRecord;
        this.onRemoved = onRemoved;
        this.queue = new WriteQueue(state, key, lockRecord);
        this.heldMismatches = new HeldMismatches(state, services.replies());
        this.holderContent = new HolderContent(services, key, lockRecord);
        this.loserBases = new LoserBases(state, services.winners(), key);
        this.applier = new QueuedWriteApplier(services, key, lockRecord, loserBases);
        this.drainTask = new BatchTask(state, WorkClass.LOCK_DRAIN, this::drainBatch);
    }

    /** Returns why {@code request} cannot lock a document with {@code metadata}, or null. */
    static Response.@Nullable Failure checkGrant(Request.Lock request, DocumentMetadata metadata) {
        return metadata.deleted()
                ? Failures.ofNotFound(request.key())
                : LocalWriter.checkCondition(request.key(), request.condition(), metadata);
    }

    LockRecord getRecord() {
        return lockRecord;
    }

    boolean isLocked() {
        return lockRecord.isLocked();
    }

    boolean isHeldBy(long token) {
        return isLocked() && lockRecord.token == token;
    }

    boolean isLockQueued() {
        return queuedLock != null;
    }

    boolean mayHaveQueuedDelete() {
        return queue.mayHoldDelete();
    }

    /** Returns about the size of the contents that {@link #applyHolderWrite} would log. */
    int estimateHolderWriteBytes(Request.Write write) {
        var transformer = services.localWriter().getTransformer();
        return transformer.estimateResultBytes(write)
                + (queue.mayHoldEdit() ? transformer.estimateStoredBytes(key) : 0);
    }

    /** Answers once the present lock has ended and its queue has drained, or after a timeout. */
    void holdMismatch(Consumer<Response> callback, Response.Failure mismatch) {
        heldMismatches.holdReply(callback, mismatch);
    }

    /** Returns a test of whether the entries that are queued now are applied, or wait for an operator. */
    BooleanSupplier watchQueuedEntries() {
        long endPosition = lockRecord.tailPosition;
        return () ->
                lockRecord.headPosition >= endPosition || services.damageCheck().isMetadataBeyondRepair(key);
    }

    /** Continues what the previous leader left: the lock's expiry, or the drain. */
    void resume() {
        mayHaveDeadline = true;
        if (isLocked()) {
            startExpiryTimer();
            expireByRemoteClock(lockRecord.token);
        } else {
            drainTask.start();
        }
    }

    void expireIfDue() {
        if (isLocked() && waitingReleaseCount == 0 && clock.getNanos() >= lockRecord.expiryNanos) {
            expireLock();
        }
    }

    /** Keeps the lock from expiring until the returned action runs. */
    Runnable suspendExpiry() {
        waitingReleaseCount++;
        return () -> {
            waitingReleaseCount--;
            if (!state.isClosed()) {
                expireIfDue();
            }
        };
    }

    /** Grants the lock now or, if there is a queue, after its present entries. No lock may be held or queued. */
    void requestLock(Request.Lock request, Consumer<Response> callback) {
        mayHaveDeadline = true;
        queuedLock = new QueuedLock(lockRecord.tailPosition, request, callback);
        if (lockRecord.getQueueLength() == 0) {
            grantQueuedLockIfNext();
            saveRecord();
        }
    }

    void releaseLock() {
        lockRecord.token = LockRecord.NO_TOKEN;
        lockRecord.remoteExpiry = null;
        state.getContext().getTimers().cancelTimer(expiryTimer);
        state.addValue(HeaderField.LOCK_COUNT, -1);
        saveRecord();
        startDrainIfUnlocked();
    }

    /** Applies the holder's write ahead of the queue and releases the lock. A failed write keeps the lock. */
    Response applyHolderWrite(Request.Write write) {
        var before = services.documents().getMetadata(key);
        long timestampFloor = Math.max(services.documents().getTimestampFloor(before), lockRecord.reservedTimestamp);
        long arrivalTimestamp = services.documents()
                .mapArrivalTimestamp(before, services.partitionClock().issueTimestamp());
        long timestamp = Math.max(arrivalTimestamp, timestampFloor + 1) + lockRecord.getQueueLength();
        Consumer<Version> contentRetainer = queue.mayHoldEdit() ? loserBases.readLockedContent(before) : _ -> {};
        // For rule 6, the token counts as a CAS.
        var condition =
                write.update().keepsContent() && !before.deleted() ? Condition.ofCas(before.cas()) : Condition.NONE;
        var response = services.localWriter().applyWrite(write.withCondition(condition), timestamp);
        Response outcome = response instanceof Response.Counted counted ? counted.written() : response;
        if (outcome instanceof Response.Written written) {
            // An import leaves the version unchanged, and beats no write.
            if (written.version().isNewerThan(before.version())) {
                holderContent.releaseContent();
                contentRetainer.accept(written.version());
                lockRecord.loserTimestamp = 0;
                lockRecord.holderWrite = new HolderWrite(
                        lockRecord.headPosition,
                        lockRecord.tailPosition,
                        timestampFloor,
                        written.version(),
                        before.vector().withVersion(written.version()));
            }
            releaseLock();
        }
        return response;
    }

    /** Returns the refusal of a local write that exceeds a limit, or null if {@code write} is queued. */
    Response.@Nullable Failure deferLocalWrite(Request.Write write, @Nullable Consumer<Response> callback) {
        var refusal = queue.addLocalWrite(
                write,
                services.partitionClock().issueTimestamp(),
                services.documents().getMetadata(key),
                services.localWriter().getTransformer(),
                callback);
        if (refusal == null) {
            saveRecord();
            startDrainIfUnlocked();
        }
        return refusal;
    }

    void deferMutation(Mutation mutation) {
        queue.addMutation(mutation);
        saveRecord();
        startDrainIfUnlocked();
    }

    /** Limits the arrival times of the queued local writes to {@code timestamp}. */
    void capArrivalTimes(long timestamp) {
        if (lockRecord.localWriteCount > 0 || lockRecord.reservedTimestamp > timestamp) {
            lockRecord.reservedTimestamp = Math.min(lockRecord.reservedTimestamp, timestamp);
            var oldCap = lockRecord.arrivalCap;
            lockRecord.arrivalCap = new ArrivalCap(
                    lockRecord.tailPosition,
                    oldCap == null ? timestamp : oldCap.limitTimestamp(lockRecord.headPosition, timestamp));
            saveRecord();
        }
    }

    /** Answers the waiting clients at the end of the leadership. */
    void close() {
        state.getContext().getTimers().cancelTimer(expiryTimer);
        queue.close();
        heldMismatches.close();
        if (queuedLock != null) {
            queuedLock.callback().accept(Replies.NOT_LEADER);
        }
    }

    private void startExpiryTimer() {
        expiryTimer = state.startTimer(lockRecord.expiryNanos - clock.getNanos(), this::expireIfDue);
        clock.startPeriodicLogging();
        queue.getWaiters().recordLockExpiry(lockRecord.expiryNanos);
    }

    /** The partition's clock omits the time for which no replica ran, which only an inherited lock can span. */
    private void expireByRemoteClock(long token) {
        var remoteExpiry = lockRecord.remoteExpiry;
        if (remoteExpiry == null) {
            return;
        }
        state.startTimer(REMOTE_CHECK_INTERVAL_NANOS, () -> {
            if (!isHeldBy(token)) {
                return;
            }
            if (waitingReleaseCount == 0 && state.getContext().getRemoteClocks().hasReached(remoteExpiry)) {
                expireLock();
            } else {
                expireByRemoteClock(token);
            }
        });
    }

    private void expireLock() {
        state.getContext().countEvent(StoreCounter.LOCKS_EXPIRED);
        releaseLock();
    }

    private boolean canDrain() {
        return !isLocked() && lockRecord.getQueueLength() > 0;
    }

    private void startDrainIfUnlocked() {
        if (canDrain()) {
            drainTask.start();
        }
    }

    private boolean drainBatch(WorkQueue workQueue) {
        if (canDrain() && !tryPrepareBatch(workQueue)) {
            return true;
        }
        var resourceLimits = state.getContext().getResourceLimits();
        long startBytes = resourceLimits.getPendingBytes();
        try {
            while (canDrain()
                    && workQueue.hasBudget()
                    && resourceLimits.getPendingBytes() - startBytes < MAX_BATCH_BYTES
                    && services.winners().hasCapacityFor(key)
                    && tryPrepareHead(workQueue)) {
                holderContent.applyHead(queue.removeHead(), this::applyDeferredWrite);
                var holder = lockRecord.holderWrite;
                if (holder != null && holder.endPosition() == lockRecord.headPosition) {
                    loserBases.releaseLockedContent(holder.version());
                    lockRecord.loserTimestamp = 0;
                }
                grantQueuedLockIfNext();
            }
        } catch (CorruptionException damage) {
            // An entry has left the queue without its effect, so the batch must not be repeated.
            state.reportDamage(damage);
            return false;
        }
        queue.discardReadAhead();
        saveRecord();
        if (resourceLimits.getPendingBytes() - startBytes >= MIN_LARGE_WRITE_BYTES) {
            // The holder may have added local attributes for which the queued writes were not charged.
            state.omitSupersededAttributes(key);
        }
        long batchBytes = resourceLimits.getPendingBytes() - startBytes;
        if (batchBytes >= MIN_LARGE_WRITE_BYTES) {
            resourceLimits.addPendingDrainBytes(batchBytes);
            state.addCommitListener(
                    CommitListener.ofEitherOutcome(() -> resourceLimits.addPendingDrainBytes(-batchBytes)));
        }
        state.limitEntrySize();
        return canDrain();
    }

    /** Returns false while the document is being loaded, or the shard's drains hold too much uncommitted data. */
    private boolean tryPrepareBatch(WorkQueue workQueue) {
        var documents = state.getCommitted().getStorage().getDocuments();
        if (!mayHaveDeadline
                && lockRecord.localWriteCount == 0
                && !services.winners().hasEngineRoomFor(key)) {
            drainTask.pauseBatches(ROOM_CHECK_INTERVAL_NANOS);
            return false;
        }
        int storedBytes = documents.estimateSizeBytes(key);
        long meanEntryBytes = (lockRecord.queuedBytes + lockRecord.rewriteBytes) / lockRecord.getQueueLength();
        if (storedBytes + meanEntryBytes >= MIN_LARGE_WRITE_BYTES
                && !state.getContext().getResourceLimits().hasDrainCapacity()) {
            return false;
        }
        if (!services.winners().hasCapacityFor(key)
                || loads.isLoading()
                || !loads.prepareBatch(() -> loads.loadDocument(documents, key, /* includesContent= */ true))) {
            return false;
        }
        services.damageCheck().requireDrainable(key);
        if (storedBytes >= MIN_LARGE_WRITE_BYTES) {
            // That check has read the whole document. Work in proportion keeps the reads from dominating the drain.
            workQueue.extendBudget(storedBytes / 4);
        }
        return holderContent.tryLoadContent(loads);
    }

    /** Reads the head and, for a patch, parses a large body. Returns false if that needs another batch. */
    private boolean tryPrepareHead(WorkQueue workQueue) {
        boolean isPrepared = applier.isScanning() || (queue.tryReadHead(loads) && tryPrepareWrite(queue.peekHead()));
        return isPrepared && applier.tryCompleteScan(workQueue) && queue.tryReadHead(loads);
    }

    private boolean tryPrepareWrite(DeferredWrite write) {
        return switch (write) {
            case DeferredWrite.Local local -> applier.tryPrepareWrite(local.write(), loads);
            case DeferredWrite.Replicated replicated ->
                services.mutationResolver().tryPrepareMutation(replicated.mutation(), loads);
        };
    }

    private void applyDeferredWrite(WriteQueue.Head head) {
        switch (head.write()) {
            case DeferredWrite.Replicated replicated ->
                services.mutationResolver().resolveMutation(replicated.mutation());
            case DeferredWrite.Local local -> {
                Response response = Replies.AMBIGUOUS;
                try {
                    Response result = applier.applyWrite(local, head.position(), head.replyAddress() != null);
                    response =
                            result instanceof Response.Written && local.write().returnsDocument()
                                    ? services.expiredReads().readNewestState(key, /* includesBody= */ true)
                                    : result;
                } finally {
                    if (head.replyAddress() != null) {
                        queue.getWaiters().sendAfterCommit(head.replyAddress(), local, response);
                    }
                }
            }
        }
    }

    private void grantQueuedLockIfNext() {
        var next = queuedLock;
        if (next != null && next.position() == lockRecord.headPosition) {
            queuedLock = null;
            heldMismatches.sendReplies();
            Response response;
            try {
                response = grantLock(next.request());
            } catch (CorruptionException damage) {
                state.reportDamage(damage);
                response = Replies.NOT_LEADER;
            }
            services.replies().sendResult(next.callback(), response);
        }
    }

    private Response grantLock(Request.Lock request) {
        // Otherwise a chain of locks could keep the document beyond its expiry for ever.
        services.expirer().expireIfDue(key);
        var metadata = services.documents().getMetadata(key);
        var failure = checkGrant(request, metadata);
        if (failure != null) {
            return failure;
        }
        Content content;
        try {
            content = state.getBodyDecoder().decodeContent(state.getContent(key));
        } catch (DamagedDocumentException _) {
            return services.damageCheck().createFailure(key);
        }
        lockRecord.token = createToken();
        long durationNanos = TimeUnit.MILLISECONDS.toNanos(request.durationMillis());
        lockRecord.expiryNanos = clock.logReading() + durationNanos;
        var context = state.getContext();
        lockRecord.remoteExpiry =
                context.getRemoteClocks().convertDeadline(context.getMonotonicNanos() + durationNanos);
        startExpiryTimer();
        state.addValue(HeaderField.LOCK_COUNT, 1);
        state.getContext().countEvent(StoreCounter.LOCKS_GRANTED);

        return new Response.LockGranted(lockRecord.token, new Document(key, metadata, content));
    }

    private long createToken() {
        return state.getContext().getRandom().nextLong(Limits.MIN_LOCK_TOKEN, Long.MAX_VALUE);
    }

    private void saveRecord() {
        if (isLocked() || lockRecord.getQueueLength() > 0) {
            state.putRecord(Table.LOCKS, LockRecord.encodeKey(key), lockRecord.encode());
        } else {
            state.deleteRecord(Table.LOCKS, LockRecord.encodeKey(key));
            onRemoved.run();
            heldMismatches.sendReplies();
        }
    }
}
