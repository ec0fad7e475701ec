package io.twinsite.partition.lock;

import io.twinsite.model.Document;
import io.twinsite.model.Key;
import io.twinsite.model.Mutation;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.document.Failures;
import io.twinsite.partition.document.LocalWriter;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.proposal.Replies;
import io.twinsite.partition.shard.StoreCounter;
import io.twinsite.partition.state.HeaderField;
import io.twinsite.partition.state.Table;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Routes a leader's writes and lock requests: past the lock, into its queue, or to a failure. */
public final class LockManager {
    private static final int LOAD_PAGE_RECORDS = 4096;

    private final LockServices services;
    private final LeaderState state;
    private final Replies replies;
    private final Map<Key, DocumentLock> locks = new LinkedHashMap<>();

    public LockManager(LockServices services) {
        this.services = services;
        this.state = services.state();
        this.replies = services.replies();
        services.partitionClock()
                .setReturnListener(timestamp -> locks.values().forEach(lock -> lock.capArrivalTimes(timestamp)));
        if (state.getValue(HeaderField.LOCK_COUNT) > 0 || state.getValue(HeaderField.DEFERRED_COUNT) > 0) {
            try {
                loadLocks();
            } catch (RuntimeException failure) {
                // The loaded locks count against the shard's limits.
                close();
                throw failure;
            }
        }
    }

    /** Returns whether the document is locked or has a queue, in the newest state. */
    public boolean isBlocked(Key key) {
        return locks.containsKey(key);
    }

    /** Answers a read that found {@code document} in the committed state, with the lock and queue of that state. */
    public Response createReadResponse(Key key, @Nullable Document document) {
        var lockRecord = findCommittedRecord(key);
        long queueLength = lockRecord == null ? 0 : lockRecord.getQueueLength();
        if (document != null) {
            return new Response.Found(document, lockRecord != null && lockRecord.isLocked(), queueLength);
        }
        // "Not found" would hide the queue. A missing document has no lock, so its queue is already draining.
        return queueLength == 0
                ? Failures.ofNotFound(key)
                : new Response.Failure(
                        ErrorCode.OVERLOADED,
                        "the document's queued writes are landing; retry: queued_write_count=" + queueLength);
    }

    /** Returns whether only uncommitted effects make the document locked or give it a queue. */
    public boolean isBlockPending(Key key) {
        var lockRecord = findCommittedRecord(key);
        return isBlocked(key) && (lockRecord == null || (!lockRecord.isLocked() && lockRecord.getQueueLength() == 0));
    }

    /** Returns whether the document is locked or has a queue, in the committed state. */
    public boolean hasCommittedRecord(Key key) {
        return findCommittedRecord(key) != null;
    }

    public boolean isLockQueued(Key key) {
        var lock = locks.get(key);
        return lock != null && lock.isLockQueued();
    }

    /** Returns whether {@code request} is a write or an unlock with the token of its document's lock. */
    public boolean isReleaseByHolder(Request request) {
        return switch (request) {
            case Request.Write write ->
                write.condition().hasLockToken()
                        && isHeldBy(write.key(), write.condition().cas());
            case Request.Unlock unlock -> isHeldBy(unlock.key(), unlock.token());
            case Request.Get _, Request.Lock _, Request.RenewFence _ -> false;
        };
    }

    /** Keeps a lock on {@code key} that has not yet expired from expiring until the returned action runs. */
    public Runnable suspendExpiry(Key key) {
        var lock = findLock(key);
        return lock == null ? () -> {} : lock.suspendExpiry();
    }

    /** Returns about the size of the contents that a holder's write or unlock would log. */
    public int estimateReleaseBytes(Request request) {
        var lock = locks.get(request.key());
        return lock != null && request instanceof Request.Write write ? lock.estimateHolderWriteBytes(write) : 0;
    }

    /** Returns whether {@link #submitWrite} would now read a record. */
    public boolean needsRead(Request.Write write) {
        return isBlocked(write.key())
                || services.localWriter().needsRead(write)
                || (!write.ignoresDocument() && services.expirer().isDue(write.key()));
    }

    public void submitWrite(Request.Write write, Consumer<Response> callback) {
        var lock = findLock(write.key());
        if (write.condition().hasLockToken()) {
            replies.sendResult(
                    callback,
                    lock != null && lock.isHeldBy(write.condition().cas())
                            ? lock.applyHolderWrite(write)
                            : Failures.ofStaleToken(write.key()));
        } else if (lock == null) {
            if (!write.ignoresDocument()) {
                services.expirer().expireIfDue(write.key());
            }
            replies.sendResult(
                    callback,
                    services.localWriter()
                            .applyWrite(write, services.partitionClock().issueTimestamp()));
        } else {
            submitBlockedWrite(lock, write, callback);
        }
    }

    public void lockDocument(Request.Lock request, Consumer<Response> callback) {
        var key = request.key();
        var lock = findLock(key);
        var refusal = lock == null ? state.getContext().getResourceLimits().checkLock() : null;
        if (refusal != null) {
            callback.accept(refusal);
            return;
        }
        if (lock == null) {
            services.expirer().expireIfDue(key);
        }
        var failure = findLockFailure(lock, request);
        if (failure != null) {
            replies.sendResult(callback, failure);
        } else {
            getOrCreateLock(key).requestLock(request, callback);
        }
    }

    public Response unlockDocument(Request.Unlock request) {
        var lock = findLock(request.key());
        if (lock == null || !lock.isLocked()) {
            return Failures.ofNotLocked(request.key());
        }
        if (!lock.isHeldBy(request.token())) {
            return Failures.ofLocked(request.key());
        }
        lock.releaseLock();
        return new Response.Unlocked();
    }

    /** Queues a replicated write or purge marker. No limit applies. */
    public void deferMutation(Mutation mutation) {
        getOrCreateLock(mutation.key()).deferMutation(mutation);
        state.getContext().countEvent(StoreCounter.DEFERRED_REPLICATED_WRITES);
    }

    /** Returns a test of whether all the entries that are queued now are applied. */
    public BooleanSupplier watchQueuedEntries() {
        var pendingQueues = new ArrayDeque<BooleanSupplier>();
        locks.values().forEach(lock -> pendingQueues.add(lock.watchQueuedEntries()));
        return () -> {
            pendingQueues.removeIf(BooleanSupplier::getAsBoolean);
            return pendingQueues.isEmpty();
        };
    }

    /** Answers the waiting clients at the end of the leadership. */
    public void close() {
        locks.values().forEach(DocumentLock::close);
        state.getContext().getResourceLimits().addLocks(-locks.size());
        locks.clear();
    }

    private @Nullable LockRecord findCommittedRecord(Key key) {
        if (state.isRecordPending(Table.LOCKS, LockRecord.encodeKey(key))) {
            return LockRecord.readCommitted(state.getCommitted(), key);
        }
        var lock = locks.get(key);
        return lock == null ? null : lock.getRecord();
    }

    private boolean isHeldBy(Key key, long token) {
        var lock = locks.get(key);
        return lock != null && lock.isHeldBy(token);
    }

    private Response.@Nullable Failure findLockFailure(@Nullable DocumentLock lock, Request.Lock request) {
        var key = request.key();
        if (lock != null && lock.isLocked()) {
            return Failures.ofLocked(key);
        }
        var metadata = services.documents().getMetadata(key);
        // A stale CAS stays stale, but a queued write may create a missing document.
        var failure = DocumentLock.checkGrant(request, metadata);
        if (failure != null && (lock == null || !metadata.deleted())) {
            return failure;
        }
        return lock != null && lock.isLockQueued() ? Failures.ofLocked(key) : null;
    }

    // A queued write whose condition is already false would time out as ambiguous, and could succeed much later.
    private void submitBlockedWrite(DocumentLock lock, Request.Write write, Consumer<Response> callback) {
        var failure = LocalWriter.checkCondition(
                write.key(), write.condition(), services.documents().getMetadata(write.key()));
        if (failure == null && lock.getRecord().localWriteCount == 0) {
            // An earlier local write in the queue could create what this one needs.
            failure = services.localWriter().findEvaluationFailure(write);
        }
        if (failure == null || (failure.code() == ErrorCode.EXISTS && lock.mayHaveQueuedDelete())) {
            deferLocalWrite(lock, write, callback);
        } else if (failure.code() == ErrorCode.CAS_MISMATCH) {
            holdMismatch(lock, failure, callback);
        } else {
            replies.sendResult(callback, failure);
        }
    }

    private void holdMismatch(DocumentLock lock, Response.Failure mismatch, Consumer<Response> callback) {
        var refusal = state.getContext().getResourceLimits().checkDeferredReply();
        if (refusal == null) {
            lock.holdMismatch(callback, mismatch);
        } else {
            callback.accept(refusal);
        }
    }

    private void deferLocalWrite(DocumentLock lock, Request.Write write, Consumer<Response> callback) {
        var refusal = lock.deferLocalWrite(write, write.replyWhenQueued() ? null : callback);
        if (refusal != null) {
            callback.accept(refusal);
            return;
        }
        state.getContext().countEvent(StoreCounter.DEFERRED_LOCAL_WRITES);
        if (write.replyWhenQueued()) {
            replies.sendAfterCommit(callback, new Response.Queued());
        }
    }

    // Timers run only at ticks, so a request checks the expiry itself.
    private @Nullable DocumentLock findLock(Key key) {
        var lock = locks.get(key);
        if (lock == null) {
            return null;
        }
        lock.expireIfDue();
        return locks.get(key);
    }

    private DocumentLock getOrCreateLock(Key key) {
        var lock = locks.get(key);
        return lock != null ? lock : addLock(key, new LockRecord());
    }

    private DocumentLock addLock(Key key, LockRecord lockRecord) {
        var lock = new DocumentLock(services, key, lockRecord, () -> removeLock(key));
        locks.put(key, lock);
        state.getContext().getResourceLimits().addLocks(1);
        return lock;
    }

    private void removeLock(Key key) {
        if (locks.remove(key) != null) {
            state.getContext().getResourceLimits().addLocks(-1);
        }
    }

    private void loadLocks() {
        var table = state.getCommitted().getTable(Table.LOCKS);
        var rows = table.scanRecords(new byte[0], null, LOAD_PAGE_RECORDS, Integer.MAX_VALUE);
        while (!rows.isEmpty()) {
            rows.forEach(row -> addLock(LockRecord.decodeKey(row.key()), LockRecord.decode(row.value()))
                    .resume());
            rows = table.scanRecords(rows.getLast().getSuccessorKey(), null, LOAD_PAGE_RECORDS, Integer.MAX_VALUE);
        }
    }
}
