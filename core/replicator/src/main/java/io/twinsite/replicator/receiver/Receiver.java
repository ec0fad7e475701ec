package io.twinsite.replicator.receiver;

import io.twinsite.model.MalformedDataException;
import io.twinsite.model.MutationRanges;
import io.twinsite.model.MutationView;
import io.twinsite.model.NodeClock;
import io.twinsite.model.Site;
import io.twinsite.replicator.api.ReplicatorStatus;
import io.twinsite.replicator.api.TargetStore;
import io.twinsite.replicator.link.Link;
import io.twinsite.replicator.wire.DecodedPayload;
import io.twinsite.replicator.wire.Message;
import io.twinsite.replicator.wire.SectionCompressor;
import io.twinsite.scheduler.MemoryBudget;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Runs the inbound streams of the partitions that one shard leads. Each has at most one session. */
public final class Receiver {
    /** A batch continues in a later turn after this time, so that a slow shard keeps its leaderships. */
    private static final long MAX_TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** A message without a fragment for this long is dropped first, because its source may be gone. */
    private static final long FRAGMENT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final Site sourceSite;
    private final NodeClock clock;
    private final SectionCompressor compressor;
    private final ConflictResolver resolver = new ConflictResolver();
    private final @Nullable TargetStore[] targets;
    private final @Nullable InboundSession[] sessions;
    private final BitSet unacknowledgedPartitions = new BitSet();
    private final MessageAdmission admission;
    private final MemoryBudget fragmentMemory;

    /** The sessions that hold fragments, from a message's first one until its delivery, in the order of those. */
    private final SequencedSet<InboundSession> assemblingSessions = new LinkedHashSet<>();

    /** The range that continues in the next turn. It ends even if its session is closed meanwhile. */
    private @Nullable BatchResolution suspendedRange;

    public Receiver(
            Site sourceSite,
            int partitionCount,
            SectionCompressor compressor,
            MessageAdmission admission,
            MemoryBudget fragmentMemory,
            NodeClock clock) {
        this.fragmentMemory = fragmentMemory;
        this.clock = clock;
        this.sourceSite = sourceSite;
        this.compressor = compressor;
        this.admission = admission;
        this.targets = new TargetStore[partitionCount];
        this.sessions = new InboundSession[partitionCount];
    }

    public void startStream(int partition, TargetStore target) {
        stopStream(partition);
        targets[partition] = target;
    }

    public void stopStream(int partition) {
        closeSession(partition);
        targets[partition] = null;
        if (suspendedRange != null && suspendedRange.session.partition == partition) {
            suspendedRange = null;
        }
    }

    /** Drops the sessions of a link that was reset. Their sources see the reset too, and need no message. */
    public void dropSessions(Link link) {
        for (int partition = 0; partition < sessions.length; partition++) {
            if (findSession(link, partition) != null) {
                dropSession(partition);
            }
        }
    }

    /** Returns whether {@link #handleMessage} may take {@code message} now. */
    public boolean canHandleMessage(Message.ToTarget message) {
        if (suspendedRange != null
                && (message.partition() == suspendedRange.session.partition
                        || (message instanceof Message.Batch batch && BatchResolution.isRange(batch)))) {
            return false;
        }
        InboundSession session = sessions[message.partition()];
        return session == null || (admission.canDeliver(session.target, message) && hasMemory(session, message));
    }

    /** Starts loading the documents of {@code messages}, and returns the number of calls that {@code onLoaded} will get. */
    public int prefetchMetadata(List<Message> messages, Runnable onLoaded) {
        int loadCount = 0;
        for (Message message : messages) {
            if (message instanceof Message.Batch batch && targets[batch.partition()] != null) {
                loadCount += targets[batch.partition()].prefetchMetadata(batch.mutations(), onLoaded);
            }
        }
        return loadCount;
    }

    /** Returns the messages that a last fragment completes, or the rest of a batch. The caller loads their documents, and passes them next. */
    public List<Message> handleMessage(Link link, Message.ToTarget message, long nowNanos) {
        if (message instanceof Message.Open open) {
            openSession(link, open);
            return List.of();
        }
        InboundSession session = findSession(link, message.partition());
        if (session == null || !session.isEstablished()) {
            return List.of();
        }
        if (message instanceof Message.Branch branch) {
            storeBranch(session, branch.branchId());
            return List.of();
        }
        if (isClosing(session, message)) {
            closeSession(message.partition());
            return List.of();
        }
        unacknowledgedPartitions.set(message.partition());
        if (message instanceof Message.Fragment fragment) {
            return handleFragment(session, fragment, nowNanos);
        }
        releaseFragments(session);
        long initialBytes = session.target.getPendingBytes();
        List<Message> remainder = handleData(session, message, nowNanos);
        chargeCost(session, session.target.getPendingBytes() - initialBytes);
        return remainder;
    }

    public boolean hasSuspendedRange() {
        return suspendedRange != null;
    }

    /** Continues the range that an earlier turn has left incomplete, if there is one. */
    public void continueRange(long nowNanos) {
        BatchResolution range = suspendedRange;
        if (range == null) {
            return;
        }
        suspendedRange = null;
        TargetStore target = range.session.target;
        long initialBytes = target.getPendingBytes();
        var _ = resolveBatch(range, nowNanos);
        chargeCost(range.session, target.getPendingBytes() - initialBytes);
        if (suspendedRange == null) {
            target.resumeCommit();
        }
    }

    public void acknowledgeCheckpoints(long nowNanos) {
        for (int partition = unacknowledgedPartitions.nextSetBit(0);
                partition >= 0;
                partition = unacknowledgedPartitions.nextSetBit(partition + 1)) {
            InboundSession session = Objects.requireNonNull(sessions[partition]);
            unacknowledgedPartitions.set(partition, session.acknowledgeProgress(nowNanos));
        }
    }

    public ReplicatorStatus.Inbound getStatus() {
        return resolver.getStatus();
    }

    private static boolean isClosing(InboundSession session, Message message) {
        return switch (message) {
            case Message.Batch batch -> session.target.isClosingFor(batch.mutations());
            case Message.Fragment _ -> session.target.isClosingForFragment();
            default -> session.target.isClosing();
        };
    }

    private boolean hasMemory(InboundSession session, Message message) {
        long sizeBytes = switch (message) {
            case Message.Batch batch -> batch.sizeBytes();
            case Message.Bodies bodies -> MutationRanges.sumSizeBytes(bodies.mutations());
            default -> 0;
        };
        if (sizeBytes == 0 || admission.tryAdmitMessage(session, sizeBytes)) {
            return true;
        }
        // The message will be dropped, and must not hold back its link while a full disk prevents commits.
        boolean isClosing = isClosing(session, message);
        if (isClosing) {
            admission.cancelWait(session);
        }
        return isClosing;
    }

    private List<Message> handleFragment(InboundSession session, Message.Fragment fragment, long nowNanos) {
        assemblingSessions.add(session);
        session.fragmentBytes += fragment.bytes().length;
        session.lastFragmentNanos = nowNanos;
        fragmentMemory.reserveBytes(fragment.bytes().length);
        // A fragment cannot wait for memory, because the rest of an older message may follow it on the link.
        while (!fragmentMemory.hasCapacity() && assemblingSessions.size() > 1) {
            closeSession(selectSessionToDrop(nowNanos).partition);
        }
        byte[] payload = sessions[session.partition] == session ? session.appendFragment(fragment) : null;
        if (payload == null) {
            return List.of();
        }
        List<Message> messages = DecodedPayload.decodeInPlace(payload, sourceSite, compressor);
        for (Message message : messages) {
            boolean isData = message instanceof Message.Batch || message instanceof Message.Bodies;
            if (!isData || ((Message.ToTarget) message).partition() != fragment.partition()) {
                throw new MalformedDataException("message cannot be fragmented: type=%s, fragmentPartition=%d"
                        .formatted(message.getClass().getSimpleName(), fragment.partition()));
            }
        }
        return messages;
    }

    /** The oldest message always completes, unless it has timed out. The source of a dropped one sends it again. */
    private InboundSession selectSessionToDrop(long nowNanos) {
        return assemblingSessions.reversed().stream()
                .filter(session ->
                        session.isAwaitingFragment() && nowNanos - session.lastFragmentNanos > FRAGMENT_TIMEOUT_NANOS)
                .findFirst()
                .orElseGet(assemblingSessions::getLast);
    }

    private void releaseFragments(InboundSession session) {
        if (assemblingSessions.remove(session)) {
            fragmentMemory.releaseBytes(session.fragmentBytes);
            session.fragmentBytes = 0;
        }
    }

    private List<Message> handleData(InboundSession session, Message message, long nowNanos) {
        if (message instanceof Message.Batch batch) {
            session.requireNoGap(batch);
            return resolveBatch(
                    new BatchResolution(session, batch, admission.getAllowanceBytes(batch.sizeBytes())), nowNanos);
        } else if (message instanceof Message.Bodies bodies) {
            admission.chargeMutations(bodies.mutations().size());
            session.bodyFetcher.storeBodies(bodies, nowNanos);
        }
        return List.of();
    }

    /** Returns the rest of a batch that ends early and is no range. */
    private List<Message> resolveBatch(BatchResolution resolution, long nowNanos) {
        do {
            admission.chargeTimeSlice(resolution.resolveStep(resolver));
        } while (resolution.canContinue() && clock.getMonotonicNanos() - nowNanos < MAX_TURN_NANOS);
        if (resolution.trySuspendRange()) {
            suspendedRange = resolution;
            return List.of();
        }
        Message.Batch batch = resolution.batch;
        List<MutationView> mutations = batch.mutations();
        int count = resolution.getResolvedCount();
        if (count == mutations.size()) {
            admission.recordBatch(resolution.session, batch, nowNanos);
            return List.of();
        }
        admission.recordBatch(
                resolution.session, new Message.Batch(batch.partition(), mutations.subList(0, count)), nowNanos);
        return List.of(new Message.Batch(batch.partition(), List.copyOf(mutations.subList(count, mutations.size()))));
    }

    private void chargeCost(InboundSession session, long costBytes) {
        admission.chargeMemory(session, costBytes);
        session.target.recordCost(costBytes);
    }

    // Like a handshake, a branch needs no disk space.
    private void storeBranch(InboundSession session, long branchId) {
        session.target.storeSourceBranch(branchId);
        session.target.runAfterCommit(() -> {
            if (sessions[session.partition] == session) {
                session.link.addMessage(new Message.BranchStored(session.partition, branchId));
            }
        });
    }

    private void openSession(Link link, Message.Open open) {
        int partition = open.partition();
        TargetStore target = targets[partition];
        if (target == null || !target.admitHandshake(open.offer())) {
            link.addMessage(new Message.Closed(partition, target != null && target.hasRefusedForDiskSpace()));
            return;
        }
        if (findSession(link, partition) == null) {
            closeSession(partition);
        } else {
            dropSession(partition);
        }
        var session = new InboundSession(partition, target, link);
        sessions[partition] = session;
        target.openStream(open.offer(), position -> {
            if (sessions[partition] == session) {
                session.completeHandshake(open.nonce(), position);
                unacknowledgedPartitions.set(partition);
            }
        });
    }

    private @Nullable InboundSession findSession(Link link, int partition) {
        InboundSession session = sessions[partition];
        return session != null && session.link == link ? session : null;
    }

    private void closeSession(int partition) {
        InboundSession session = sessions[partition];
        if (session != null) {
            session.link.addMessage(new Message.Closed(partition, session.target.hasRefusedForDiskSpace()));
            dropSession(partition);
        }
    }

    private void dropSession(int partition) {
        InboundSession session = sessions[partition];
        if (session != null) {
            session.discardFragments();
            releaseFragments(session);
            admission.cancelWait(session);
        }
        sessions[partition] = null;
        unacknowledgedPartitions.clear(partition);
    }
}
