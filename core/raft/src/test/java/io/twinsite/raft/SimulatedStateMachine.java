package io.twinsite.raft;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Keeps the ID of every applied proposal, with 0 for Raft's own entries, and checks the callback contract. */
final class SimulatedStateMachine implements StateMachine {
    private static final int MAX_PADDING_BYTES = 200;

    private final int groupId;
    private final SimulatedNode node;
    private final SimulatedCluster cluster;
    private final ReplicatedLog log;
    private final List<Long> values;
    private final List<Long> stagedValues = new ArrayList<>();
    private final long firstValueAfterStart;
    private final List<Runnable> durabilityCallbacks = new ArrayList<>();
    private final Map<Long, Runnable> commitCallbacksByValue = new HashMap<>();
    private boolean isLeader;
    private boolean isImporting;
    private boolean isImportComplete;
    private boolean hasLatentDamage;
    boolean isOutOfMemory;
    private long lastProposedIndex;
    private int openExportCount;
    private int pendingReadCount;
    private int maxAppliedIndex = Integer.MAX_VALUE;

    SimulatedStateMachine(
            int groupId, SimulatedNode node, SimulatedCluster cluster, ReplicatedLog log, List<Long> values) {
        this.groupId = groupId;
        this.node = node;
        this.cluster = cluster;
        this.log = log;
        this.firstValueAfterStart = cluster.createValue();
        this.values = new ArrayList<>(values);
    }

    ReplicatedLog getLog() {
        return log;
    }

    List<Long> getValues() {
        return values;
    }

    int getStagedValueCount() {
        return stagedValues.size();
    }

    boolean isServing() {
        return isLeader && !log.isTransferringLeadership();
    }

    boolean isImporting() {
        return isImporting;
    }

    boolean isIdle() {
        return !isImporting && openExportCount == 0 && pendingReadCount == 0;
    }

    Supplier<ProposalOutcome> watchLastProposal() {
        return log.watchProposal(lastProposedIndex);
    }

    long proposeValue() {
        return proposeValue(cluster.random.nextInt(MAX_PADDING_BYTES));
    }

    void proposeValue(Runnable onCommitted) {
        commitCallbacksByValue.put(proposeValue(), onCommitted);
    }

    long proposeValue(int paddingBytes) {
        long value = cluster.createValue();
        var writer = new ByteWriter();
        writer.writeLong(value);
        writer.writeBytes(new byte[paddingBytes]);
        node.getRounds().requestRound();
        lastProposedIndex = log.propose(writer.toByteArray());
        return value;
    }

    /** Treats all further entries as the fragments of an incomplete one, which no snapshot contains. */
    void startBuffering() {
        maxAppliedIndex = values.size();
    }

    void reportDamage() {
        node.scheduleTurn(0, () -> log.reportDamage("injected"));
    }

    /** Adds damage that only an export finds. */
    void addLatentDamage() {
        hasLatentDamage = true;
    }

    void startRead() {
        startRead(() -> {});
    }

    void startRead(Runnable onConfirmed) {
        long expectedIndex = cluster.invariants.getCommittedValues(groupId).size();
        pendingReadCount++;
        log.requestReadIndex(isConfirmed -> {
            pendingReadCount--;
            requireContract(isConfirmed == isLeader, "a read is confirmed exactly while leading");
            if (isConfirmed) {
                cluster.countEvent("read");
                onConfirmed.run();
                cluster.invariants.checkLinearizableRead(groupId, log.getRecoveryEpoch(), expectedIndex, values.size());
            }
        });
    }

    void startReadOfTruncatedValue() {
        log.requestReadIndex(_ -> new ByteReader(new byte[0]).readLong());
    }

    /** Makes the current state durable, as a flush of the engine does. */
    void flushState() {
        node.storeValues(groupId, List.copyOf(values));
        List<Runnable> callbacks = List.copyOf(durabilityCallbacks);
        durabilityCallbacks.clear();
        callbacks.forEach(Runnable::run);
    }

    @Override
    public long getAppliedIndex() {
        return Math.min(values.size(), maxAppliedIndex);
    }

    @Override
    public boolean canApplyEntry(boolean isReplay) {
        return !isOutOfMemory;
    }

    @Override
    public void apply(long index, byte[] buffer, int length) {
        byte[] payload = Arrays.copyOf(buffer, length);
        requireContract(!isImporting && index == values.size() + 1L, "entries are applied consecutively");
        values.add(payload.length == 0 ? 0 : new ByteReader(payload).readLong());
        requireContract(
                index > log.getRecoveredIndex() || values.getLast() < firstValueAfterStart,
                "a recovered entry is older than the process");
        Runnable onCommitted = commitCallbacksByValue.remove(values.getLast());
        if (onCommitted != null) {
            onCommitted.run();
        }
        if (!node.isOnAbandonedBranch) {
            cluster.invariants.checkStateMachineSafety(groupId, log.getRecoveryEpoch(), values, values.size() - 1);
        }
    }

    @Override
    public void onLeadershipAcquired(long term) {
        requireContract(!isLeader && !isImporting, "leadership is acquired once");
        isLeader = true;
        lastProposedIndex = 0;
        cluster.countEvent("election");
    }

    @Override
    public void onLeadershipLost() {
        requireContract(isLeader, "only an acquired leadership is lost");
        isLeader = false;
        if (lastProposedIndex > values.size()) {
            cluster.countEvent("ambiguous proposal");
        }
    }

    @Override
    public SnapshotExport exportSnapshot() {
        requireContract(!isImporting, "no export during an import");
        openExportCount++;
        var remainingValues = new ArrayDeque<>(values.subList(0, (int) getAppliedIndex()));
        return new SnapshotExport() {
            private long loadedMillis = cluster.loop.getNowMillis();

            @Override
            public boolean isLoading() {
                return cluster.loop.getNowMillis() < loadedMillis;
            }

            @Override
            public byte[] readChunk(int targetBytes) {
                if (hasLatentDamage) {
                    log.reportDamage("injected");
                    return new byte[0];
                }
                var writer = new ByteWriter();
                while (!remainingValues.isEmpty() && writer.getSize() < targetBytes) {
                    writer.writeLong(remainingValues.removeFirst());
                }
                loadedMillis += 1_000L * writer.getSize() / cluster.exportBytesPerSecond;
                if (writer.getSize() == 0) {
                    cluster.countEvent("state read in full");
                }
                return writer.getSize() == 0 ? null : writer.toByteArray();
            }

            @Override
            public void close() {
                openExportCount--;
            }
        };
    }

    @Override
    public SnapshotImport importSnapshot(long index) {
        requireContract(!isImporting && !isLeader, "only an idle follower imports");
        if (!node.isStagingImports) {
            discardValues();
        }
        stagedValues.clear();
        isImporting = true;
        isImportComplete = false;
        cluster.countEvent("import started");
        return new SnapshotImport() {
            @Override
            public void writeChunk(byte[] chunk) {
                for (var reader = new ByteReader(chunk); reader.hasRemaining(); ) {
                    stagedValues.add(reader.readLong());
                }
            }

            @Override
            public void finish(Listener listener) {
                values.clear();
                values.addAll(stagedValues);
                hasLatentDamage = false;
                requireContract(values.size() == index, "a snapshot has the offered index");
                cluster.invariants.checkStateMachineSafety(groupId, log.getRecoveryEpoch(), values, 0);
                cluster.countEvent("import finished");
                isImportComplete = true;
                scheduleFlush(() -> {
                    isImporting = false;
                    listener.onImportEnded(true);
                });
            }

            @Override
            public void abort() {
                requireContract(isImporting && !isImportComplete, "only an unfinished import is aborted");
                cluster.countEvent("import aborted");
                isImporting = false;
            }
        };
    }

    @Override
    public void clearState(Runnable onDurable) {
        requireContract(node.isClearDurablyPending(groupId), "a clear is logged durably before it starts");
        discardValues();
        cluster.countEvent("state cleared");
        scheduleFlush(onDurable);
    }

    private void discardValues() {
        hasLatentDamage = false;
        requireContract(!isImporting && !isLeader, "state is discarded only on an idle follower");
        values.clear();
    }

    private void scheduleFlush(Runnable onDurable) {
        durabilityCallbacks.add(onDurable);
        node.scheduleTurn(node.minFlushMillis + cluster.random.nextInt(100), this::flushState);
    }

    private void requireContract(boolean condition, String rule) {
        if (!condition) {
            throw new AssertionError(
                    "CallbackContract: %s: groupId=%d, nodeId=%d".formatted(rule, groupId, node.nodeId));
        }
    }
}
