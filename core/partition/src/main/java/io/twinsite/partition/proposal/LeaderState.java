package io.twinsite.partition.proposal;

import io.twinsite.model.ByteWriter;
import io.twinsite.model.Content;
import io.twinsite.model.ContentView;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.Metadata;
import io.twinsite.model.MetadataView;
import io.twinsite.model.Mutation;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import io.twinsite.partition.api.WriteCallback;
import io.twinsite.partition.compression.BodyDecoder;
import io.twinsite.partition.shard.ResourceLimits;
import io.twinsite.partition.shard.ShardContext;
import io.twinsite.partition.shard.TimerQueue;
import io.twinsite.partition.state.AppliedState;
import io.twinsite.partition.state.DocumentEffect;
import io.twinsite.partition.state.Effect;
import io.twinsite.partition.state.EntryCodec;
import io.twinsite.partition.state.HeaderField;
import io.twinsite.partition.state.PartitionHeader;
import io.twinsite.partition.state.Table;
import io.twinsite.raft.ReplicatedLog;
import io.twinsite.scheduler.RoundSchedule;
import io.twinsite.storage.CorruptionException;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A partition's newest state during one leadership: the committed state plus the effects that are not yet committed.
 *
 * <p>Changes accumulate in an open entry, which commits atomically. It is proposed in the shard's next round if somebody
 * waits for its commit, and otherwise with the shard's deferred work. See {@link RoundSchedule}.
 */
public final class LeaderState {
    /** The approximate heap that an unanswered request retains besides its body. */
    public static final int REQUEST_OVERHEAD_BYTES = 1024;

    private static final int TARGET_ENTRY_BYTES = 1 << 20;
    private static final int SPARE_REPLY_COUNT = 4;

    /** The approximate heap that an effect retains besides its encoding. */
    private static final int EFFECT_OVERHEAD_BYTES = 64;

    private final AppliedState committed;
    private final ShardContext context;
    private final ReplicatedLog log;
    private final RoundSchedule rounds;
    private final ProposalQueue proposals;
    private final Overlay overlay;
    private final LeaderClock clock;
    private final PartitionHeader header = new PartitionHeader();
    private final PartitionHeader proposedHeader = new PartitionHeader();
    private final ArrayDeque<PendingEntry> proposedEntries = new ArrayDeque<>();
    private final Runnable proposeAction = this::proposeOpenEntry;
    private final Runnable deferredProposeAction = this::proposeDeferredEntry;
    private @Nullable PendingEntry openEntry;
    private EffectListener effectListener = EffectListener.NONE;
    private int activeRequestCount;
    private int lastPreparedReplyCount;
    private boolean isProposalSuspended;
    private boolean isDeferredProposalQueued;
    private boolean isClosed;
    private boolean mayHaveExpiries;
    private Runnable firstExpiryAction = () -> {};

    public LeaderState(AppliedState committed, ReplicatedLog log) {
        this.committed = committed;
        this.context = committed.getContext();
        this.log = log;
        this.rounds = context.getScheduler().getRounds();
        this.proposals = new ProposalQueue(
                log, context.getScheduler(), context.getSettings().entryFragmentBytes());
        this.overlay = new Overlay(committed.getPartition(), committed.getStorage());
        this.clock = new LeaderClock(this, committed.getClock().getOffsetNanos());
        header.copyFrom(committed.getHeader());
        proposedHeader.copyFrom(header);
        if (committed.getFragments().hasIncompleteEntry()) {
            // The previous leader's fragments prevent log compaction until another entry follows them.
            getOrOpenEntry();
        }
    }

    public ShardContext getContext() {
        return context;
    }

    public AppliedState getCommitted() {
        return committed;
    }

    public LeaderClock getClock() {
        return clock;
    }

    public ReplicatedLog getLog() {
        return log;
    }

    /** Returns whether a restart or a forced recovery may have lost entries that no handshake has checked for since. */
    public boolean mayHaveRegressed() {
        return log.isHistoryUnconfirmed() || log.getRecoveryEpoch() != getValue(HeaderField.RECOVERY_EPOCH);
    }

    /** Returns whether the leadership has ended. */
    public boolean isClosed() {
        return isClosed;
    }

    /** See {@link ResourceLimits#addActiveRequests}. */
    public void addActiveRequests(int deltaCount) {
        activeRequestCount += deltaCount;
        context.getResourceLimits().addActiveRequests(deltaCount);
    }

    public boolean isRequestLimitReached() {
        return activeRequestCount >= ResourceLimits.MAX_ACTIVE_REQUESTS_PER_PARTITION;
    }

    public @Nullable DocumentMetadata getMetadata(Key key) {
        return overlay.getMetadata(key);
    }

    /** Reads the newest metadata as {@link io.twinsite.storage.DocumentTable#tryReadCachedMetadata} does. */
    public boolean tryReadCachedMetadata(Key key, MetadataView target) {
        return overlay.tryReadCachedMetadata(key, target);
    }

    /** Returns the number of this leadership's next effect on a document. */
    public long getNextEffectNumber() {
        return overlay.getNextEffectNumber();
    }

    /** Returns true only if {@code key} has had no effect since {@link #getNextEffectNumber} returned {@code effectNumber}. */
    public boolean isUnchangedSince(Key key, long effectNumber) {
        return overlay.isUnchangedSince(key, effectNumber);
    }

    public BodyDecoder getBodyDecoder() {
        return committed.getBodyDecoder();
    }

    /** Returns whether an uncommitted effect has replaced the content of {@code key}. */
    public boolean hasPendingContent(Key key) {
        return overlay.hasPendingContent(key);
    }

    /** Returns the content that an uncommitted effect gave {@code key}, or null. It is valid until the next call. */
    public @Nullable ContentView findPendingContent(Key key) {
        return overlay.findPendingContent(key);
    }

    /** Returns the newest content as it is stored, which may be compressed. */
    public Content getContent(Key key) {
        return overlay.getContent(key);
    }

    /** Like {@link #getContent}, but returns null if the content is lost. */
    public @Nullable Content findContent(Key key) {
        return committed.getLostDocuments().readContent(() -> getContent(key));
    }

    /** Returns the newest expiry time of a live document, or {@link Content#NO_EXPIRY}. Reads no record. */
    public long getExpiryMillis(Key key) {
        return mayHaveExpiries ? overlay.getExpiryMillis(key) : Content.NO_EXPIRY;
    }

    /** Returns false only if no document has had an expiry time during this leadership. */
    public boolean mayHaveExpiries() {
        return mayHaveExpiries;
    }

    /** Runs {@code action} once {@link #mayHaveExpiries} becomes true. */
    public void runOnFirstExpiry(Runnable action) {
        firstExpiryAction = action;
    }

    /** Notices the expiry times that no entry of this leadership has stored: those of earlier ones, and of repairs. */
    public void detectStoredExpiries() {
        if (!mayHaveExpiries && committed.getStorage().getDocuments().countExpiringDocuments() > 0) {
            recordFirstExpiry();
        }
    }

    public byte @Nullable [] getRecord(Table table, byte[] key) {
        return overlay.getRecord(table, key);
    }

    /** Returns whether an uncommitted effect changes the record. */
    public boolean isRecordPending(Table table, byte[] key) {
        return overlay.isRecordPending(table, key);
    }

    public void putRecord(Table table, byte[] key, byte[] value) {
        addEffect(new Effect.SetRecord(table.getId(), key, value));
    }

    public void deleteRecord(Table table, byte[] key) {
        addEffect(new Effect.SetRecord(table.getId(), key, null));
    }

    /**
     * Deletes the rows in {@code range}, unless an uncommitted effect changes one: the caller has not seen that row.
     * {@link #isRecordPending} does not report this deletion.
     */
    public boolean tryDeleteRange(Effect.DeleteRange range) {
        if (overlay.hasPendingRecord(range)) {
            return false;
        }
        addEffect(range);
        return true;
    }

    /** Appends an entry that is not a client's write to the outbound stream. */
    public void appendMutation(Mutation.Kind kind, Key key, Version version, VersionVector vector, Content content) {
        long sequence = incrementSequence(HeaderField.LAST_SEQUENCE);
        addEffect(new Effect.AppendMutation(
                new Mutation(sequence, kind, key, version, vector, content, clock.stampMutation())));
    }

    public void setEffectListener(EffectListener listener) {
        effectListener = listener;
    }

    public void addEffect(Effect effect) {
        effectListener.onEffect(effect);
        var entry = getOrOpenEntry();
        int offset = entry.getEffects().getSize();
        EntryCodec.writeEffect(effect, entry.getEffects());
        chargeEffect(entry, offset);
        if (effect instanceof Effect.SetRecord set) {
            overlay.addTableEffect(set, entry);
        } else if (effect instanceof Effect.DeleteRange range) {
            overlay.addDeletedRange(range, entry);
        }
    }

    /** Adds an effect without content. */
    public void addEffect(DocumentEffect effect, Key key, Metadata metadata) {
        addDocumentEffect(effect, key, metadata, null);
    }

    /** Stores a local write, and appends it to the outbound stream. The entry holds the body once. */
    public void addLocalWrite(Key key, Metadata metadata, ContentView content) {
        long sequence = incrementSequence(HeaderField.LAST_SEQUENCE);
        long createdMillis = clock.stampMutation();
        addDocumentEffect(DocumentEffect.LOCAL_WRITE, key, metadata, content);
        EntryCodec.writeStreamPosition(sequence, createdMillis, getOrOpenEntry().getEffects());
    }

    public void addReplicatedWrite(Key key, Metadata metadata, ContentView content) {
        addDocumentEffect(DocumentEffect.REPLICATED_WRITE, key, metadata, content);
    }

    public void addReencoding(Key key, DocumentMetadata metadata, ContentView content) {
        addDocumentEffect(DocumentEffect.REENCODING, key, metadata, content);
    }

    /** Shrinks the open entry after several writes to {@code key}. See {@link SupersededAttributes}. */
    public void omitSupersededAttributes(Key key) {
        if (openEntry != null) {
            chargeBytes(openEntry, -overlay.omitSupersededAttributes(key, openEntry));
        }
    }

    public long getValue(HeaderField.Numeric field) {
        return header.getValue(field);
    }

    public boolean getValue(HeaderField.Flag field) {
        return header.getValue(field);
    }

    public <E extends Enum<E>> E getValue(HeaderField.Enumerated<E> field) {
        return header.getValue(field);
    }

    public void setValue(HeaderField.Assignable field, long value) {
        getOrOpenEntry();
        header.setValue(field, value);
    }

    public void setValue(HeaderField.Flag field, boolean value) {
        getOrOpenEntry();
        header.setValue(field, value);
    }

    public <E extends Enum<E>> void setValue(HeaderField.Enumerated<E> field, E value) {
        getOrOpenEntry();
        header.setValue(field, value);
    }

    /** Changes a field without causing an entry; the next entry carries the change. */
    public void setValueLazily(HeaderField.Assignable field, long value) {
        header.setValue(field, value);
    }

    /** Causes an entry if {@code field} has a lazy change that none has carried yet. */
    public void logValue(HeaderField.Assignable field) {
        if (header.getValue(field) != proposedHeader.getValue(field)) {
            getOrOpenEntry();
        }
    }

    public void addValue(HeaderField.Counter field, long delta) {
        getOrOpenEntry();
        header.addValue(field, delta);
    }

    /** Adds 1 to {@code field} and returns the new sequence. */
    public long incrementSequence(HeaderField.Sequence field) {
        long sequence = header.getValue(field) + 1;
        setValue(field, sequence);
        return sequence;
    }

    public void raiseValue(HeaderField.Assignable field, long minimum) {
        if (minimum > header.getValue(field)) {
            setValue(field, minimum);
        }
    }

    /** Calls {@code listener} when all changes made so far are committed, which may be at once. */
    public void addCommitListener(CommitListener listener) {
        if (openEntry != null) {
            markUrgent(openEntry);
        }
        addDeferrableCommitListener(listener);
    }

    /** Answers {@code callback}, whose write is in the open entry, with that entry's outcome. */
    void addPreparedReply(WriteCallback callback, boolean isDeferrable) {
        var entry = getOrOpenEntry();
        if (!isDeferrable) {
            markUrgent(entry);
        }
        if (entry.preparedReplies == null) {
            entry.preparedReplies = new PreparedReplies(this, lastPreparedReplyCount + SPARE_REPLY_COUNT);
            entry.listeners.add(entry.preparedReplies);
        }
        lastPreparedReplyCount = entry.preparedReplies.addCallback(callback);
        chargeBytes(entry, REQUEST_OVERHEAD_BYTES);
    }

    private void markUrgent(PendingEntry entry) {
        rounds.requestRound();
        if (!entry.isUrgent) {
            entry.isUrgent = true;
            context.runInRound(proposeAction);
        }
    }

    /** Like {@link #addCommitListener}, but lets a busy shard defer the proposal. */
    public void addDeferrableCommitListener(CommitListener listener) {
        var entry = openEntry != null ? openEntry : proposedEntries.peekLast();
        if (entry == null) {
            listener.onCommitted();
        } else {
            entry.listeners.add(listener);
            chargeBytes(entry, REQUEST_OVERHEAD_BYTES);
        }
    }

    /** Counts stored content that was copied into the open entry against {@link ResourceLimits#hasWinnerCapacity}. */
    public void chargeCopiedContent(int sizeBytes) {
        var limits = context.getResourceLimits();
        limits.addPendingWinnerBytes(sizeBytes);
        addDeferrableCommitListener(CommitListener.ofEitherOutcome(() -> limits.addPendingWinnerBytes(-sizeBytes)));
    }

    /** Runs {@code action} after {@code delayNanos}, unless the leadership has ended by then. */
    public TimerQueue.Timer startTimer(long delayNanos, Runnable action) {
        return context.getTimers().startTimer(delayNanos, () -> {
            if (!isClosed) {
                action.run();
            }
        });
    }

    /** Proposes the open entry early if it is large. Call it only between operations that need not be atomic. */
    public void limitEntrySize() {
        if (openEntry != null && openEntry.sizeBytes >= TARGET_ENTRY_BYTES) {
            proposeOpenEntry();
        }
    }

    public boolean isProposalSuspended() {
        return isProposalSuspended;
    }

    /** While suspended, the open entry outlasts its turn and collects all further changes. */
    public void setProposalSuspended(boolean isSuspended) {
        isProposalSuspended = isSuspended;
        if (!isSuspended) {
            context.runAtFlush(proposeAction);
        }
    }

    /** Signals the commit of a fragment that does not complete its entry. */
    public void onFragmentCommitted() {
        proposals.onFragmentCommitted();
    }

    /** Applies the oldest proposed entry and notifies its listeners. */
    public void commitEntry(long index, int entryBytes, boolean isLogPayload) {
        var entry = proposedEntries.element();
        if (entry.getPayloadBytes() != entryBytes) {
            throw new IllegalStateException(
                    "entries must commit in proposal order: index=%d, entryBytes=%d, expectedBytes=%d"
                            .formatted(index, entryBytes, entry.getPayloadBytes()));
        }
        long oldLastSequence = committed.getHeader().getValue(HeaderField.LAST_SEQUENCE);
        try {
            committed.applyEntry(index, entry.getPayload(), entryBytes, isLogPayload);
        } catch (CorruptionException damage) {
            // The entry stays, so that close answers its listeners.
            entry.copyPayload();
            throw damage;
        }
        proposedEntries.remove();
        proposals.removeAppliedEntry();
        overlay.removeEntry(entry);
        context.getResourceLimits().addPendingBytes(-entry.sizeBytes);
        if (committed.getHeader().getValue(HeaderField.LAST_SEQUENCE) != oldLastSequence) {
            context.notifyMutationsCommitted(committed.getPartition());
        }
        for (var listener : entry.listeners) {
            try {
                listener.onCommitted();
            } catch (CorruptionException damage) {
                reportDamage(damage);
            }
        }
        entry.releaseBytes();
    }

    /** Ends this leadership with the turn. No change that is not yet proposed takes effect. */
    public void reportDamage(CorruptionException damage) {
        log.reportDamage(String.valueOf(damage.getMessage()));
    }

    /** Ends the leadership. The listeners of unapplied entries learn their outcome later. */
    public void close() {
        var unresolvedEntries = new UnresolvedEntries(context.getTimers());
        isClosed = true;
        if (openEntry != null) {
            proposedEntries.add(openEntry);
            openEntry = null;
        }
        while (!proposedEntries.isEmpty()) {
            var entry = proposedEntries.remove();
            context.getResourceLimits().addPendingBytes(-entry.sizeBytes);
            overlay.removeEntry(entry);
            entry.listeners.forEach(CommitListener::onLeadershipLost);
            unresolvedEntries.addEntry(proposals.abandonEntry(), List.copyOf(entry.listeners));
            entry.releaseBytes();
        }
    }

    private PendingEntry getOrOpenEntry() {
        if (openEntry == null) {
            if (isClosed) {
                throw new IllegalStateException("leadership has ended: partition=" + committed.getPartition());
            }
            openEntry = new PendingEntry(context.getEntryBuffers().takeBuffer());
            if (!isDeferredProposalQueued) {
                isDeferredProposalQueued = true;
                context.runDeferred(deferredProposeAction);
            }
        }
        return openEntry;
    }

    private void addDocumentEffect(DocumentEffect effect, Key key, Metadata metadata, @Nullable ContentView content) {
        if (content != null) {
            effectListener.onContent(content);
            if (content.getExpiryMillis() != Content.NO_EXPIRY && !metadata.deleted()) {
                recordExpiringWrite(key);
            }
        }
        var entry = getOrOpenEntry();
        int offset = entry.getEffects().getSize();
        EntryCodec.writeDocumentEffect(effect, committed.getPartition(), key, metadata, content, entry.getEffects());
        chargeEffect(entry, offset);
        overlay.addDocumentEffect(effect, key, metadata, entry, offset);
    }

    private void recordExpiringWrite(Key key) {
        if (!mayHaveExpiries) {
            recordFirstExpiry();
        }
        if (overlay.getExpiryMillis(key) == Content.NO_EXPIRY) {
            context.getSweepRate().creditDocument();
        }
    }

    private void recordFirstExpiry() {
        mayHaveExpiries = true;
        firstExpiryAction.run();
    }

    private void chargeEffect(PendingEntry entry, int offset) {
        chargeBytes(entry, entry.getEffects().getSize() - offset + EFFECT_OVERHEAD_BYTES);
    }

    private void chargeBytes(PendingEntry entry, int sizeBytes) {
        entry.sizeBytes += sizeBytes;
        rounds.recordDeferredBytes(entry.isUrgent ? 0 : sizeBytes);
        context.getResourceLimits().addPendingBytes(sizeBytes);
    }

    private void proposeDeferredEntry() {
        isDeferredProposalQueued = false;
        proposeOpenEntry();
    }

    private void proposeOpenEntry() {
        var entry = openEntry;
        if (entry == null || isProposalSuspended) {
            return;
        }
        openEntry = null;
        ByteWriter headerWriter = context.getEntryViews().headerWriter();
        headerWriter.clear();
        EntryCodec.writeHeader(proposedHeader, header, headerWriter);
        var effects = entry.getEffects();
        entry.sealPayload(headerWriter, proposals.allocateEntry(headerWriter.getSize() + effects.getSize()));
        context.getEntryBuffers().releaseBuffer(effects);
        proposedHeader.copyFrom(header);
        proposedEntries.add(entry);
        proposals.addEntry(entry.getPayload(), entry.getPayloadBytes());
    }
}
