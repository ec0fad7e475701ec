package io.twinsite.raft;

import io.twinsite.raft.flow.ApplyQueue;
import io.twinsite.scheduler.WorkClass;
import io.twinsite.scheduler.WorkQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The data of one replica, whatever its role: term, memberships, log and state machine. Keeps them consistent with each
 * other across a crash, by the order in which it writes them.
 */
final class Replica {
    static final byte[] NO_PAYLOAD = {};
    static final long NO_HISTORY = 0;

    final int groupId;
    final RaftContext shard;
    final GroupLog log;
    final StateMachine stateMachine;

    /** Identifies the first boot of the group. Terms and indexes are comparable only within one history. */
    private long historyId;

    private long term;
    private long bootstrapTerm;
    private boolean isInitialized;
    private MembershipHistory memberships;
    private int pendingClearCount;
    private int unsyncedInitializationCount;

    /** The local log is known to be committed up to here. An engine that is ahead of the log has applied more. */
    private long commitIndex;

    private long appliedIndex;

    /** The local log was applied or known to be committed up to here at the boot, when {@link #commitIndex} starts lower. */
    private long bootAppliedIndex;

    /** The stored commit position, if damage has taken it from the log. The state machine may have applied its entries. */
    private @Nullable LogPosition lostCommit;

    /** Why only a snapshot can advance the state machine. The log stays, so the replica still votes and acknowledges. */
    private @Nullable String damage;

    private boolean isStateUnreadable;
    private boolean isImporting;
    private boolean areLostMembershipsKnown;
    private @Nullable LogPosition damagedLogEnd;
    private List<LogPosition> savedTermStarts;
    private AdmittedProcesses admittedProcesses;
    private Message.@Nullable RetainedLog retainedLog;

    Replica(int groupId, RaftContext shard, StateMachine stateMachine) {
        this.groupId = groupId;
        this.shard = shard;
        this.stateMachine = stateMachine;
        byte[] stateRecord = shard.logStore.getState(groupId);
        PersistentState state = stateRecord == null ? PersistentState.INITIAL : PersistentState.decode(stateRecord);
        shard.logStore.restoreEntries(groupId, Math.max(findAppliedLogIndex(state), findCommittedLogIndex(state)));
        this.log = new GroupLog(groupId, shard);
        this.historyId = state.historyId();
        this.bootstrapTerm = state.bootstrapTerm();
        this.term = Math.max(state.term(), log.getLastPosition().term());
        this.isInitialized = state.isInitialized() || isBootstrapping();
        this.memberships = state.memberships().retainPending(this::isInLog);
        this.commitIndex = log.getBaseIndex();
        this.appliedIndex = stateMachine.getAppliedIndex();
        this.damagedLogEnd = state.damagedLogEnd();
        this.savedTermStarts = state.termStarts();
        this.admittedProcesses = state.admittedProcesses();
        this.bootAppliedIndex =
                log.hasEntry(state.localCommit()) ? state.localCommit().index() : 0;
        this.lostCommit = state.localCommit().index() > log.getLastIndex() ? state.localCommit() : null;
        if (shard.logStore.isLogEndUncertain(groupId)) {
            damagedLogEnd = isInitialized ? shard.logStore.getLastKnownPosition(groupId) : damagedLogEnd;
            isInitialized = false;
            writeState();
        }
        completeInterruptedWrites(state);
        // A snapshot's position is adopted before its import, so a log that holds this position matches the engine.
        if (isInitialized
                && log.getLostIndex() == 0
                && log.hasEntry(memberships.committed().position())) {
            bootAppliedIndex = Math.max(bootAppliedIndex, Math.min(appliedIndex, log.getLastIndex()));
        }
    }

    long getHistoryId() {
        return historyId;
    }

    /** Returns whether a sender with {@code otherHistoryId} has a history that this replica does not share. */
    boolean isForeignHistory(long otherHistoryId) {
        return otherHistoryId != historyId && otherHistoryId != NO_HISTORY;
    }

    DiskState getDiskState() {
        if (isBootstrapping()) {
            return DiskState.BOOTSTRAPPING;
        }
        return isInitialized ? DiskState.INITIALIZED : DiskState.UNINITIALIZED;
    }

    boolean isInitializationDurable() {
        return unsyncedInitializationCount == 0;
    }

    long getTerm() {
        return term;
    }

    long getCommitIndex() {
        return commitIndex;
    }

    /** Returns the last index of the local log that a leader or the engine has shown to be committed. */
    long getLastCommittedLogIndex() {
        return Math.max(commitIndex, Math.min(bootAppliedIndex, log.getLastIndex()));
    }

    /** Returns whether the state machine has applied, at {@code index}, a lost entry with a term below {@code entryTerm}. */
    boolean hasAppliedEarlierTerm(long entryTerm, long index) {
        return lostCommit != null
                && index <= Math.min(lostCommit.index(), appliedIndex)
                && entryTerm > lostCommit.term()
                && RecoveryEpochs.isSameEpoch(entryTerm, lostCommit.term());
    }

    long getAppliedIndex() {
        return appliedIndex;
    }

    MembershipHistory getMemberships() {
        return memberships;
    }

    /** Returns the committed membership, at the highest position known to be committed. */
    MembershipRecord getCommittedRecord() {
        LogPosition commitPosition = log.getPosition(commitIndex);
        MembershipRecord committed = memberships.committed();
        return memberships.isKnown() && !isMembershipUncertain() && commitPosition.isAfter(committed.position())
                ? new MembershipRecord(commitPosition, committed.membership())
                : committed;
    }

    /** Returns whether a lost entry may hold a membership that this replica does not know. A report resolves that. */
    boolean isMembershipUncertain() {
        return !areLostMembershipsKnown && memberships.committed().position().index() < log.getLostIndex();
    }

    /** Takes the memberships of the lost entries from a log that ends at {@code otherLast}, if that provably has them. */
    void recoverLostMemberships(LogPosition otherLast, List<MembershipRecord> otherPending) {
        // Two logs with an entry of one term are equal up to the earlier of those entries.
        long matchIndex = log.findPossibleMatch(otherLast);
        if (matchIndex >= Math.max(log.getLostIndex(), log.getBaseIndex())
                && log.hasEntry(otherLast.term(), matchIndex)) {
            setMemberships(memberships.addPending(otherPending).retainPending(this::isInLog));
            advanceCommitIndex(commitIndex);
            areLostMembershipsKnown = true;
        }
    }

    /**
     * Returns the last entry that this replica is known to have held before damage took the end of its log, or null
     * if there was no such damage or a leader has since continued the log.
     */
    @Nullable
    LogPosition getDamagedLogEnd() {
        return damagedLogEnd;
    }

    /** Returns whether neither the log nor the state machine can supply one of the entries. */
    boolean lacksEntry() {
        return log.getUnreadableIndex() > Math.max(appliedIndex, log.getBaseIndex());
    }

    boolean isDamaged() {
        return damage != null;
    }

    @Nullable
    String getDamage() {
        return damage;
    }

    /** Returns the lowest index of a snapshot after which the log can be applied. */
    long getMinSnapshotIndex() {
        return Math.max(log.getBaseIndex(), log.getUnreadableIndex());
    }

    void markStateUnreadable(String cause) {
        boolean wasUnreadable = isStateUnreadable;
        isStateUnreadable = true;
        markDamaged(cause);
        if (!wasUnreadable) {
            shard.host.onStateDamaged(groupId, cause);
        }
    }

    /** Handles a failed call into the state machine: damage stops only this replica, and anything else is rethrown. */
    void confineFailure(RuntimeException failure) {
        if (!shard.host.isDamage(failure)) {
            throw failure;
        }
        markStateUnreadable(String.valueOf(failure.getMessage()));
    }

    /** Returns the next chunk of {@code export}, which is empty if the export met damage. */
    byte @Nullable [] readChunk(SnapshotExport export, int targetBytes) {
        WorkQueue queue = shard.scheduler.getQueue(WorkClass.CATCH_UP);
        queue.beginWork();
        try {
            byte[] chunk = export.readChunk(targetBytes);
            queue.consumeBudget(chunk == null ? 0 : chunk.length);
            return chunk;
        } catch (RuntimeException failure) {
            confineFailure(failure);
            return NO_PAYLOAD;
        } finally {
            queue.endWork();
        }
    }

    /** Empties the state machine and applies the log again, if {@code isStillNeeded} once that intent is durable. */
    void restartFromFirstEntry(BooleanSupplier isStillNeeded) {
        pendingClearCount++;
        writeState();
        shard.durability.runWhenDurable(() -> {
            if (isStillNeeded.getAsBoolean()) {
                appliedIndex = 0;
                completeRepair();
                completeClear();
            } else {
                pendingClearCount--;
                writeState();
            }
        });
    }

    /** Suspends applying until {@link #completeImport} or {@link #abandonImport}. */
    SnapshotImport beginImport(long index) {
        isImporting = true;
        return stateMachine.importSnapshot(index);
    }

    /** Replaces the log with one that follows the snapshot being imported. The replica is damaged until that is installed. */
    void restartLogAfterSnapshot(LogPosition position) {
        long oldAppliedIndex = appliedIndex;
        resetLog(position);
        appliedIndex = oldAppliedIndex;
        detectMissingEntries();
    }

    /** See {@link StateMachine#resumeImport}. */
    boolean resumeImport(SnapshotImport.Listener listener) {
        isImporting = stateMachine.resumeImport(listener);
        return isImporting;
    }

    /** Continues after a snapshot that has become durable, with the log unless that lacks its {@code position}. */
    void completeImport(@Nullable LogPosition position) {
        isImporting = false;
        if (position == null) {
            appliedIndex = stateMachine.getAppliedIndex();
        } else if (log.hasEntry(position)) {
            appliedIndex = position.index();
            advanceCommitIndex(appliedIndex);
        } else {
            resetLog(position);
        }
        completeRepair();
        detectMissingEntries();
    }

    /** Returns whether the state machine follows from the present history, and is not being replaced. */
    boolean hasStableState() {
        return pendingClearCount == 0 && !isImporting;
    }

    /** Continues from a state machine that has repaired itself. */
    void resumeState() {
        completeImport(null);
    }

    void abandonImport() {
        isImporting = false;
        if (stateMachine.getAppliedIndex() == 0) {
            appliedIndex = 0;
            detectMissingEntries();
        }
    }

    /** Keeps only what a damaged replica can use without a snapshot. Committed entries may be lost. */
    void abandonRepair() {
        if (isStateUnreadable || appliedIndex == 0) {
            discardData();
        } else {
            resetLog(new LogPosition(term, appliedIndex));
            clearDamage();
        }
    }

    void setTerm(long newTerm) {
        term = newTerm;
        writeState();
    }

    List<LogPosition> getSavedTermStarts() {
        return savedTermStarts;
    }

    void saveTermStarts(List<LogPosition> termStarts) {
        if (!termStarts.equals(savedTermStarts)) {
            savedTermStarts = termStarts;
            writeState();
        }
    }

    /** Returns whether the state machine is known to follow from the log, and can apply all its other entries. */
    boolean isLogIntact() {
        return !isDamaged() && !lacksEntry() && appliedIndex <= getLastCommittedLogIndex();
    }

    /** Returns whether the log has been kept through a forced recovery, and has no entry of its epoch yet. */
    boolean hasLogOfEarlierEpoch() {
        return hasData() && !RecoveryEpochs.isSameEpoch(log.getLastPosition().term(), term);
    }

    /** Call before each forced recovery. */
    void recordRetainedLog() {
        retainedLog = isLogIntact() ? new Message.RetainedLog(log.getLastPosition()) : null;
    }

    /** Returns whether a log that ends at {@code otherLast} holds every entry that this replica has stored or applied. */
    boolean isContainedIn(LogPosition otherLast) {
        return log.getLastPosition().term() == otherLast.term()
                && Math.max(log.getLastIndex(), appliedIndex) <= otherLast.index()
                && damagedLogEnd == null;
    }

    AdmittedProcesses getAdmittedProcesses() {
        return admittedProcesses;
    }

    void mergeAdmittedProcesses(AdmittedProcesses other) {
        setAdmittedProcesses(admittedProcesses.mergeProcesses(
                other.processes(), nodeId -> nodeId == shard.nodeId || memberships.hasMember(nodeId)));
    }

    void setAdmittedProcesses(AdmittedProcesses processes) {
        if (!processes.equals(admittedProcesses)) {
            admittedProcesses = processes;
            writeState();
        }
    }

    void setHistoryId(long newHistoryId) {
        historyId = newHistoryId;
        writeState();
    }

    void setBootstrapTerm(long newBootstrapTerm) {
        bootstrapTerm = newBootstrapTerm;
        writeState();
    }

    void setInitialized(boolean isNowInitialized) {
        forgetDamagedLogEnd();
        if (isInitialized != isNowInitialized) {
            isInitialized = isNowInitialized;
            writeState();
            unsyncedInitializationCount++;
            shard.durability.runWhenDurable(() -> unsyncedInitializationCount--);
        }
    }

    /** Forgets the terms and logged memberships of the present history, whose data must already be discarded. */
    void replaceHistory(long newHistoryId) {
        if (!memberships.isInitial()) {
            setMemberships(MembershipHistory.UNKNOWN);
        }
        term = 0;
        bootstrapTerm = 0;
        setHistoryId(newHistoryId);
    }

    void send(Peer peer, Message message) {
        Message prefix = findPrefix(message);
        if (prefix != null) {
            send(peer, prefix);
        }
        peer.send(new Envelope(groupId, historyId, term, message));
    }

    /** Sends {@code message} in the current term once all earlier writes are durable, unless the peer restarts first. */
    void sendWhenDurable(Peer peer, Message message) {
        Message prefix = findPrefix(message);
        if (prefix != null) {
            sendWhenDurable(peer, prefix);
        }
        var envelope = new Envelope(groupId, historyId, term, message);
        long bootNonce = peer.getBootNonce();
        // An acknowledgement causes a sync only if the leader has asked for it with an urgent frame.
        if (!(message instanceof Message.AppendAccepted)) {
            shard.durability.expediteWrites();
        }
        shard.durability.runAfterDeferredSync(() -> {
            if (peer.getBootNonce() == bootNonce) {
                peer.send(envelope);
            } else {
                peer.recordDroppedMessage();
            }
        });
    }

    void appendEntry(long index, LogEntry entry) {
        if (index <= commitIndex) {
            throw new IllegalStateException(
                    "append would replace a committed entry: groupId=%d, index=%d, commitIndex=%d"
                            .formatted(groupId, index, commitIndex));
        }
        if (entry.type() == LogEntry.MEMBERSHIP) {
            var record = new MembershipRecord(new LogPosition(entry.term(), index), Membership.decode(entry.payload()));
            setMemberships(memberships.addPending(List.of(record)));
        } else if (entry.type() == LogEntry.BARRIER) {
            mergeAdmittedProcesses(AdmittedProcesses.decodeBarrier(entry.payload()));
        }
        boolean isOverwrite = index <= log.getLastIndex();
        log.appendEntry(index, entry);
        forgetDamagedLogEnd();
        if (isOverwrite) {
            setMemberships(memberships.retainPending(this::isInLog));
        }
    }

    void advanceCommitIndex(long index) {
        commitIndex = Math.max(commitIndex, index);
        while (!memberships.pending().isEmpty()
                && memberships.pending().getFirst().position().index() <= commitIndex) {
            setMemberships(memberships.withCommitted(memberships.pending().getFirst()));
        }
    }

    /** Records that {@code record} is committed, unless a later position is already known to be. */
    void adoptCommitted(MembershipRecord record) {
        if (!memberships.isKnown()
                || record.position().isAfter(getCommittedRecord().position())) {
            setMemberships(memberships.withCommitted(record));
        }
    }

    /**
     * Stores the commit position. After a restart it distinguishes the entries that the engine has not flushed from
     * uncommitted ones, both for the {@link ForkDetector} and beside a gap in the log.
     */
    void saveCommitPosition() {
        if (commitIndex > memberships.committed().position().index()) {
            setMemberships(memberships.withCommitted(getCommittedRecord()));
        }
    }

    /** Stores a term's first commit at once, because only its later entries are covered by {@link RecoveryEpochs#endsPreviousTerm}. */
    void saveFirstCommitOfTerm() {
        if (memberships.committed().position().term() < term
                && log.getPosition(commitIndex).term() == term) {
            saveCommitPosition();
        }
    }

    boolean hasApplicableEntries() {
        return canApplyThrough(log.getDurableIndex());
    }

    /** Returns whether committed entries wait to be read back from the log, as they do after a restart. */
    boolean isReplaying() {
        return hasApplicableEntries() && !log.isCached(appliedIndex + 1);
    }

    /** Returns whether the applicable entries are few and cached, so that a follower may let them wait. */
    boolean mayDelayApply() {
        return hasApplicableEntries()
                && commitIndex - appliedIndex < ApplyQueue.MAX_DELAYED_ENTRY_COUNT
                && log.isCached(appliedIndex + 1)
                && shard.cacheBytes.isAvailable();
    }

    /** {@code replayClass} is charged for the entries that must be read back from the log store. */
    void applyCommittedEntries(long maxIndex, WorkClass replayClass) {
        while (canApplyThrough(maxIndex)) {
            if (!stateMachine.canApplyEntry(/* isReplay= */ !log.isCached(appliedIndex + 1))) {
                return;
            }
            LogEntry entry = log.tryReadEntry(appliedIndex + 1, replayClass);
            if (entry == null || !tryRestorePayloads(entry, replayClass)) {
                detectMissingEntries();
                shard.recordReplay();
                return;
            }
            if (log.isCached(appliedIndex + 1)) {
                applyNextEntry(entry);
            } else {
                shard.scheduler.getQueue(replayClass).runWork(() -> applyNextEntry(entry));
            }
        }
    }

    /** Reads back the applied commands that the state machine needs for {@code nextEntry}, all in one step. */
    private boolean tryRestorePayloads(LogEntry nextEntry, WorkClass workClass) {
        long firstIndex = nextEntry.type() == LogEntry.COMMAND
                ? stateMachine.findRestoreIndex(nextEntry.buffer(), nextEntry.length())
                : 0;
        if (firstIndex == 0) {
            return true;
        }
        // An entry that is not cached has just been read in a time slice, which it may have used up.
        if (log.isCached(appliedIndex + 1) && !log.requestSlice(workClass)) {
            return false;
        }
        if (!LongStream.rangeClosed(firstIndex, appliedIndex).allMatch(log::isLoaded)) {
            return false;
        }
        var payloads = new ArrayList<byte[]>();
        for (long index = firstIndex; index <= appliedIndex; index++) {
            LogEntry entry = log.readEntry(index, workClass);
            if (entry == null) {
                appliedIndex = stateMachine.getAppliedIndex();
                return false;
            }
            if (entry.type() == LogEntry.COMMAND) {
                payloads.add(entry.payload());
            }
        }
        stateMachine.restorePayloads(payloads);
        return true;
    }

    private void applyNextEntry(LogEntry entry) {
        appliedIndex++;
        try {
            stateMachine.apply(appliedIndex, entry.buffer(), entry.type() == LogEntry.COMMAND ? entry.length() : 0);
        } catch (RuntimeException failure) {
            confineFailure(failure);
        }
    }

    boolean hasData() {
        return log.getLastIndex() > 0 || appliedIndex > 0;
    }

    /** Returns whether this replica neither holds an entry nor knows of one. */
    boolean isEmpty() {
        return !hasData() && memberships.isInitial();
    }

    /**
     * Empties the log now, and the state machine once that is durable: after a crash, an empty state machine beside the
     * old log would count as a lost disk. The term and the committed membership stay.
     *
     * <p>The clear precedes every later apply, import and leadership, because each of them waits for a later write.
     */
    void discardData() {
        resetLog(LogPosition.ZERO);
        clearDamage();
        pendingClearCount++;
        writeState();
        shard.durability.runWhenDurable(this::completeClear);
    }

    /** Replaces the log with an empty one after {@code base}, which is where the state machine now is. */
    void resetLog(LogPosition base) {
        // The committed position outlives the log: this replica never votes for a log that ends before it.
        setMemberships(memberships.withCommitted(getCommittedRecord()));
        saveTermStarts(List.of());
        log.resetTo(base);
        forgetDamagedLogEnd();
        commitIndex = base.index();
        bootAppliedIndex = 0;
        lostCommit = null;
        appliedIndex = base.index();
        setMemberships(memberships.retainPending(this::isInLog));
    }

    /** Discards the uncommitted entries from {@code index} on. Returns false if it cannot now, and may be repeated. */
    boolean tryTruncateLog(long index) {
        long lastIndex = index - 1;
        if (lastIndex < Math.max(commitIndex, appliedIndex)) {
            return false;
        }
        if (lastIndex == log.getBaseIndex()) {
            resetLog(log.getPosition(lastIndex));
            return true;
        }
        LogEntry lastEntry = log.isLoaded(lastIndex) ? log.readEntry(lastIndex, WorkClass.CATCH_UP) : null;
        if (lastEntry == null) {
            return false;
        }
        // The log store truncates only by overwriting.
        log.appendEntry(lastIndex, lastEntry);
        setMemberships(memberships.retainPending(this::isInLog));
        return true;
    }

    /** Returns the message that must directly precede {@code message}, if any. */
    private @Nullable Message findPrefix(Message message) {
        boolean needsAdmittedProcesses = message instanceof Message.VoteRequest
                || message instanceof Message.Report
                || message instanceof Message.SnapshotOffer;
        if (needsAdmittedProcesses && !admittedProcesses.isEmpty()) {
            return admittedProcesses;
        }
        return retainedLog != null && isBootstrapping() && !(message instanceof Message.RetainedLog)
                ? retainedLog
                : null;
    }

    private boolean canApplyThrough(long maxIndex) {
        return appliedIndex < Math.min(commitIndex, maxIndex) && damage == null && !isImporting;
    }

    /** Returns an index through which the stored log is applied, and has no membership that {@code state} lists as pending. */
    private long findAppliedLogIndex(PersistentState state) {
        long index = stateMachine.getAppliedIndex();
        // An engine that is ahead of the log may hold a snapshot, which the log's entries need not match.
        if (state.isClearPending()
                || index > shard.logStore.getLastKnownPosition(groupId).index()) {
            return 0;
        }
        return state.memberships().pending().stream()
                .mapToLong(record -> record.position().index() - 1)
                .reduce(index, Math::min);
    }

    /** Returns an index through which {@code state} proves the stored log committed. */
    private long findCommittedLogIndex(PersistentState state) {
        LogPosition committed = state.memberships().committed().position();
        LogPosition last = shard.logStore.getLastKnownPosition(groupId);
        // Two logs with an entry of one term are equal up to the earlier of those entries.
        return committed.term() == last.term() ? Math.min(committed.index(), last.index()) : 0;
    }

    private void completeInterruptedWrites(PersistentState state) {
        if (state.isClearPending()) {
            // This must not wait for a sync, because the log may already hold applicable entries.
            pendingClearCount = 1;
            appliedIndex = 0;
            completeClear();
        }
        for (MembershipRecord record : memberships.pending()) {
            if (record.position().term() == bootstrapTerm) {
                adoptCommitted(record); // A bootstrap wrote its entry but not its commit.
            }
        }
        detectMissingEntries();
        if (log.hasEntry(memberships.committed().position())) {
            advanceCommitIndex(memberships.committed().position().index());
        }
    }

    private void forgetDamagedLogEnd() {
        if (damagedLogEnd != null) {
            damagedLogEnd = null;
            writeState();
        }
    }

    private void detectMissingEntries() {
        if (appliedIndex < getMinSnapshotIndex()) {
            markDamaged("the log lacks entries that the engine needs: appliedIndex=%d, missingIndex=%d"
                    .formatted(appliedIndex, getMinSnapshotIndex()));
        }
    }

    private void markDamaged(String cause) {
        if (damage == null) {
            damage = cause;
            shard.dirtyGroups.add(groupId);
        }
    }

    private void completeRepair() {
        if (isDamaged()) {
            shard.repairCount++;
        }
        clearDamage();
    }

    private void clearDamage() {
        damage = null;
        isStateUnreadable = false;
    }

    private boolean isBootstrapping() {
        return term > 0
                && term == bootstrapTerm
                && term == log.getLastPosition().term();
    }

    /** Requires a durable state record with {@link PersistentState#isClearPending}. */
    private void completeClear() {
        stateMachine.clearState(() -> {
            pendingClearCount--;
            writeState();
        });
    }

    private boolean isInLog(LogPosition position) {
        return position.index() > log.getBaseIndex() && log.hasEntry(position);
    }

    private void setMemberships(MembershipHistory newMemberships) {
        if (newMemberships.equals(memberships)) {
            return;
        }
        Membership previous = memberships.committed().membership();
        memberships = newMemberships;
        writeState();
        if (!previous.equals(memberships.committed().membership())) {
            shard.host.onMembershipChanged(groupId, memberships.committed().membership());
        }
    }

    private LogPosition getLocalCommit() {
        return lostCommit != null
                        && lostCommit.index() > log.getLastIndex()
                        && appliedIndex > getLastCommittedLogIndex()
                ? lostCommit
                : log.getPosition(Math.clamp(getLastCommittedLogIndex(), log.getBaseIndex(), log.getLastIndex()));
    }

    private void writeState() {
        var state = new PersistentState(
                historyId,
                term,
                bootstrapTerm,
                isInitialized,
                pendingClearCount > 0,
                memberships,
                damagedLogEnd,
                savedTermStarts,
                admittedProcesses,
                getLocalCommit());
        shard.logStore.putState(groupId, state.encode());
        shard.durability.recordWrite();
    }
}
