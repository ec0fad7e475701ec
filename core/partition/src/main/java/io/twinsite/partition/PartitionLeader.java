package io.twinsite.partition;

import io.twinsite.model.ContentView;
import io.twinsite.model.Document;
import io.twinsite.model.Key;
import io.twinsite.model.MetadataView;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.PartitionMode;
import io.twinsite.partition.api.ReadCallback;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.SmallWrite;
import io.twinsite.partition.api.WriteCallback;
import io.twinsite.partition.backlog.BodyDiscarder;
import io.twinsite.partition.conflict.ConflictPurger;
import io.twinsite.partition.conflict.ConflictWriter;
import io.twinsite.partition.dictionary.BodyEncoder;
import io.twinsite.partition.dictionary.DictionaryCollector;
import io.twinsite.partition.dictionary.PartitionDictionaries;
import io.twinsite.partition.document.BodyTransformer;
import io.twinsite.partition.document.DocumentWriter;
import io.twinsite.partition.document.LocalWriter;
import io.twinsite.partition.document.PartitionClock;
import io.twinsite.partition.document.RequestValidator;
import io.twinsite.partition.expiry.DocumentExpirer;
import io.twinsite.partition.expiry.ExpiredReads;
import io.twinsite.partition.expiry.ExpirySweeper;
import io.twinsite.partition.expiry.ReadAfterWrite;
import io.twinsite.partition.lock.DamageCheck;
import io.twinsite.partition.lock.LockManager;
import io.twinsite.partition.lock.LockServices;
import io.twinsite.partition.proposal.CommitListener;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.proposal.Replies;
import io.twinsite.partition.replication.InboundStream;
import io.twinsite.partition.replication.MergeState;
import io.twinsite.partition.replication.MutationResolver;
import io.twinsite.partition.replication.OutboundStream;
import io.twinsite.partition.replication.RangeGuard;
import io.twinsite.partition.replication.TombstonePurger;
import io.twinsite.partition.shard.ResourceLimits;
import io.twinsite.partition.shard.ShardContext;
import io.twinsite.partition.shard.StoreCounter;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.storage.CorruptionException;
import io.twinsite.storage.DamagedDocumentException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Assembles what a partition needs during one leadership, and dispatches its requests. */
final class PartitionLeader {
    private static final Duration MIN_PURGE_INTERVAL = Duration.ofMillis(100);
    private static final Duration MAX_PURGE_INTERVAL = Duration.ofSeconds(60);
    private static final int PURGES_PER_RETENTION = 4;

    /** Reads up to this size are not refused because of other clients' large reads. */
    private static final int MAX_UNLIMITED_READ_BYTES = 8 << 10;

    private static final Response.Failure TOO_MANY_REQUESTS = new Response.Failure(
            ErrorCode.OVERLOADED,
            "too many requests for the partition are in progress: active_requests=%1$d, limit=%1$d"
                    .formatted(ResourceLimits.MAX_ACTIVE_REQUESTS_PER_PARTITION));

    private final WriteFence writeFence = new WriteFence();
    private final ShardContext context;
    private final LeaderState state;
    private final Replies replies;
    private final MetadataView readMetadata = new MetadataView();
    private final LocalWriter localWriter;
    private final LockManager locks;
    private final PartitionClock clock;
    private final LeaderHooks hooks;
    private final DamageCheck damageCheck;
    private final RangeGuard rangeGuard;
    private final BodyTransformer transformer;
    private final DocumentExpirer expirer;
    private final ExpiredReads expiredReads;

    private final ConflictPurger conflictPurger;
    private final TombstonePurger tombstonePurger;
    private final DictionaryCollector dictionaryCollector;
    private final InboundStream inboundStream;
    private final OutboundStream outboundStream;

    PartitionLeader(LeaderState state, ReplicaHooks replicaHooks) {
        this.state = state;
        context = state.getContext();
        replies = new Replies(state);
        clock = new PartitionClock(state, this::recordClockReturn);
        var merge = new MergeState(state);
        var documents = new DocumentWriter(state, merge::mayHaveLostCasValues);
        var conflicts = new ConflictWriter(state);
        var dictionaries = new PartitionDictionaries(state);
        dictionaryCollector = new DictionaryCollector(state, dictionaries);
        hooks = replicaHooks.createLeaderHooks(
                new LeaderHooks.Writers(state, replies, documents, clock, conflicts, this::submit));
        damageCheck = hooks.getDamageCheck();
        localWriter = new LocalWriter(
                state,
                documents,
                clock,
                conflicts,
                new BodyEncoder(context, dictionaries),
                damageCheck::isLost,
                hooks::onImport,
                hooks::onMigratedWrite);
        transformer = localWriter.getTransformer();
        var resolver = new MutationResolver(state, documents, clock, conflicts, merge, hooks::createMergeRules);
        expirer = new DocumentExpirer(state, documents);
        expiredReads = new ExpiredReads(state, expirer, replies);
        locks = new LockManager(new LockServices(
                state,
                replies,
                clock,
                documents,
                localWriter,
                expirer,
                expiredReads,
                damageCheck,
                conflicts.getWinners(),
                resolver));

        rangeGuard = new RangeGuard(state, this::submit, locks);
        conflictPurger = new ConflictPurger(state, replies, conflicts);
        tombstonePurger = new TombstonePurger(state, documents, locks, merge);
        inboundStream = new InboundStream(state, documents, damageCheck, resolver, locks, dictionaries);
        outboundStream = new OutboundStream(state, hooks.getBacklogReader(), dictionaries);
        hooks.start(locks, dictionaries, inboundStream, outboundStream);
        context.getBacklogBudget()
                .addLeader(
                        state.getCommitted().getPartition(),
                        new BodyDiscarder(state, hooks.getBacklogReader()::readMutations)::discardReplacedBodies);
        // A rebuild removes the documents that have not changed since its start.
        state.runOnFirstExpiry(
                new ExpirySweeper(state, expirer, locks::isBlocked, merge::isRebuilding)::scheduleSweeps);
        state.detectStoredExpiries();
        schedulePurges();
    }

    LeaderState getState() {
        return state;
    }

    Replies getReplies() {
        return replies;
    }

    PartitionClock getClock() {
        return clock;
    }

    BodyTransformer getTransformer() {
        return transformer;
    }

    DocumentExpirer getExpirer() {
        return expirer;
    }

    LockManager getLocks() {
        return locks;
    }

    ConflictPurger getConflictPurger() {
        return conflictPurger;
    }

    LeaderHooks getHooks() {
        return hooks;
    }

    InboundStream getInboundStream() {
        return inboundStream;
    }

    RangeGuard getRangeGuard() {
        return rangeGuard;
    }

    OutboundStream getOutboundStream() {
        return outboundStream;
    }

    void submit(Request request, Consumer<Response> callback) {
        var refusal = findRefusal(request);
        if (refusal != null) {
            callback.accept(refusal);
            return;
        }
        // A fence depends on no document.
        if (!(request instanceof Request.RenewFence)
                && (hooks.interceptRequest(request, callback) || rangeGuard.interceptRequest(request, callback))) {
            return;
        }
        state.limitEntrySize();
        try {
            executeRequest(request, callback);
        } catch (DamagedDocumentException _) {
            damageCheck.holdRequest(request, callback);
        } catch (CorruptionException damage) {
            state.reportDamage(damage);
            callback.accept(Replies.NOT_LEADER);
        }
    }

    /** See {@link Partition#trySubmit}. */
    boolean trySubmit(Key key, SmallWrite write, Consumer<Response> callback) {
        if (hooks.getMode() != PartitionMode.NORMAL
                || findLoadRefusal(/* addsData= */ true) != null
                || writeFence.isRevoked(write.getFence())
                || rangeGuard.isGuarded(key)
                || locks.isBlocked(key)
                || (write.getCondition().kind() != Condition.Kind.NONE && expirer.isDue(key))
                || !RequestValidator.isKnownValid(key, write, context.getClusterVersion())) {
            return false;
        }
        state.limitEntrySize();
        try {
            var written = localWriter.tryApplyWrite(key, write);
            if (written == null) {
                return false;
            }
            replies.sendWritten(WriteCallback.of(callback), written, write.getAttributeName() != null);
        } catch (DamagedDocumentException _) {
            return false;
        } catch (CorruptionException damage) {
            state.reportDamage(damage);
            callback.accept(Replies.NOT_LEADER);
        }
        return true;
    }

    void close() {
        context.getBacklogBudget().removeLeader(state.getCommitted().getPartition());
        state.close();
        locks.close();
        hooks.close();
        rangeGuard.close();
        conflictPurger.close();
    }

    private void recordClockReturn(long timestamp) {
        hooks.onClockReturned(timestamp);
    }

    // Invariant: a request reads its document before it has any effect, so one that meets damage can be repeated.
    private void executeRequest(Request request, Consumer<Response> callback) {
        switch (request) {
            case Request.Write write -> submitWrite(write, callback);
            case Request.Get get -> replies.confirmLeadership(isConfirmed -> answerRead(get, isConfirmed, callback));
            case Request.Lock lock -> {
                var _ = state.getContent(lock.key());
                locks.lockDocument(lock, callback);
            }
            case Request.Unlock unlock -> replies.sendResult(callback, locks.unlockDocument(unlock));
            case Request.RenewFence renewal -> replies.sendConfirmed(callback, writeFence.renewFence(renewal));
        }
    }

    private void submitWrite(Request.Write request, Consumer<Response> callback) {
        var write = request.expiry().hasTime()
                ? request.withExpiry(request.expiry().resolveTime(context.getWallMillis()))
                : request;
        if (write.returnsDocument()) {
            submitReturningWrite(write, callback);
        } else {
            locks.submitWrite(write, callback);
        }
    }

    // The write's commit confirms the leadership for the read.
    private void submitReturningWrite(Request.Write write, Consumer<Response> callback) {
        var key = write.key();
        var reply = new ReadAfterWrite(callback);
        long effectNumber = state.getNextEffectNumber();
        locks.submitWrite(write, reply);
        if (!state.isUnchangedSince(key, effectNumber)) {
            reply.setResult(expiredReads.readNewestState(key, /* includesBody= */ true));
        }
    }

    private void answerRead(Request.Get get, boolean isConfirmed, Consumer<Response> callback) {
        Response response;
        try {
            if (isConfirmed && expirer.isCommittedDue(get.key()) && tryAnswerExpiredRead(get, callback)) {
                return;
            }
            response = isConfirmed ? readDocument(get, callback) : Replies.NOT_LEADER;
        } catch (DamagedDocumentException _) {
            damageCheck.holdRequest(get, callback);
            return;
        } catch (CorruptionException damage) {
            state.reportDamage(damage);
            response = Replies.NOT_LEADER;
        }
        if (response != null) {
            callback.accept(response);
        }
    }

    /** Returns false if a committed lock or queue keeps the document visible. */
    private boolean tryAnswerExpiredRead(Request.Get get, Consumer<Response> callback) {
        if (!locks.isBlocked(get.key())) {
            expiredReads.answerRead(get, callback, () -> answerRead(get, !state.isClosed(), callback));
        } else if (locks.isBlockPending(get.key())) {
            state.addCommitListener(CommitListener.ofEitherOutcome(() -> answerRead(get, !state.isClosed(), callback)));
        } else {
            return false;
        }
        return true;
    }

    private Response.@Nullable Failure findRefusal(Request request) {
        var failure = RequestValidator.validateRequest(request);
        if (failure == null) {
            failure = RequestValidator.validateClusterVersion(request, context.getClusterVersion());
        }
        if (failure == null) {
            failure = RequestValidator.validateSourceTimestamp(request, context);
        }
        if (failure == null) {
            failure = writeFence.findRefusal(request);
        }
        if (failure != null) {
            return failure;
        }
        // Refusing a release would delay the writes in the lock's queue, and could let the holder's token expire.
        if (locks.isReleaseByHolder(request)) {
            return context.getResourceLimits().checkRelease(locks.estimateReleaseBytes(request));
        }
        return findLoadRefusal(request instanceof Request.Write || request instanceof Request.Lock);
    }

    private Response.@Nullable Failure findLoadRefusal(boolean addsData) {
        if (state.isRequestLimitReached()) {
            return TOO_MANY_REQUESTS;
        }
        var resourceLimits = context.getResourceLimits();
        return addsData ? resourceLimits.checkWrite() : resourceLimits.checkRead();
    }

    // After a read-index the committed state holds every acknowledged write, so a read need not wait for later ones.
    // Returns null if the callback has taken the document from views.
    private @Nullable Response readDocument(Request.Get get, Consumer<Response> callback) {
        var documents = state.getCommitted().getStorage().getDocuments();
        var refusal = context.getResourceLimits().checkDocumentLoad();
        if (refusal != null && documents.estimateSizeBytes(get.key()) > MAX_UNLIMITED_READ_BYTES) {
            return refusal;
        }
        context.countEvent(StoreCounter.READS);
        var view = get.omitsAttributes() ? documents.viewContent(get.key(), readMetadata) : null;
        if (view != null) {
            return offerView(get.key(), view, callback);
        }
        var document = get.omitsAttributes()
                ? documents.getDocumentWithoutAttributes(get.key())
                : get.includeBody() ? documents.getDocument(get.key()) : documents.getDocumentWithoutBody(get.key());
        if (document == null) {
            return locks.createReadResponse(get.key(), null);
        }
        var stored = document.content();
        var content = state.getBodyDecoder().decodeContent(stored);
        context.getResourceLimits().addReadBytes(content.getSizeBytes());
        return locks.createReadResponse(get.key(), new Document(get.key(), document.metadata(), content));
    }

    private @Nullable Response offerView(Key key, ContentView content, Consumer<Response> callback) {
        state.getBodyDecoder().decodeView(content);
        context.getResourceLimits().addReadBytes(content.getSizeBytes());
        if (callback instanceof ReadCallback viewer
                && !locks.hasCommittedRecord(key)
                && viewer.tryCompleteRead(readMetadata, content)) {
            return null;
        }
        return locks.createReadResponse(key, new Document(key, readMetadata.toMetadata(), content.decodeContent()));
    }

    // The random delay keeps the partitions of a node from all purging in the same turn.
    private void schedulePurges() {
        long intervalNanos = getPurgeIntervalNanos(context.getSettings());
        state.startTimer(context.getRandom().nextLong(intervalNanos / 2, intervalNanos), () -> {
            tombstonePurger.purgeExpiredTombstones();
            conflictPurger.purgeExpiredConflicts();
            dictionaryCollector.collectDictionaries();
            state.detectStoredExpiries();
            schedulePurges();
        });
    }

    private static long getPurgeIntervalNanos(StoreSettings settings) {
        var retention = settings.tombstoneRetention();
        if (settings.conflictRetention() != null && settings.conflictRetention().compareTo(retention) < 0) {
            retention = settings.conflictRetention();
        }
        return Math.clamp(
                TimeUnit.NANOSECONDS.convert(retention) / PURGES_PER_RETENTION,
                MIN_PURGE_INTERVAL.toNanos(),
                MAX_PURGE_INTERVAL.toNanos());
    }
}
