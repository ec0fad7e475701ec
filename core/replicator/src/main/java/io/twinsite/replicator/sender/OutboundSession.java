package io.twinsite.replicator.sender;

import io.twinsite.model.Mutation;
import io.twinsite.model.MutationRanges;
import io.twinsite.model.MutationView;
import io.twinsite.model.MutationViews;
import io.twinsite.model.RangeReader;
import io.twinsite.model.StreamPosition;
import io.twinsite.replicator.api.ChangeSource;
import io.twinsite.replicator.link.Link;
import io.twinsite.replicator.wire.Message;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends one partition's stream to one remote node, from a handshake until either side closes it. */
final class OutboundSession {
    private static final long MAX_UNACKNOWLEDGED_BYTES = 16 << 20;
    private static final int MIN_SAVING_DIVISOR = 10;

    /** Costs little more to read than one entry, and serves losers whose sequences are close. */
    private static final int BODY_PAGE_BYTES = 4 << 10;

    /** An entry of a range is read and sent in separate steps, each of which counts as a part of its progress. */
    private static final int STEPS_PER_RANGE_ENTRY = 2;

    /** About 5 s. */
    private static final long MAX_BACKOFF_TICKS = 500;

    private static final long NO_LARGE_MESSAGE = -1;

    private record SentBatch(long lastSequence, long sizeBytes) {}

    final Link link;
    final SendQueue queue;
    final long nonce;
    boolean queuedForData;
    boolean queuedForBodies;

    /** Whether the last turn ended at entries that were not in memory. */
    boolean missedTurn;

    /** Whether the last turn read a message that found no capacity. {@link SendQueue} resets it. */
    boolean wasRefused;

    private final int partition;
    private final ChangeSource source;
    private final SenderContext context;
    private final long streamId;
    private final ArrayDeque<SentBatch> unacknowledgedBatches = new ArrayDeque<>();
    private final ArrayDeque<Long> requestedBodies = new ArrayDeque<>();
    private final ArrayDeque<Mutation> unsentDictionaries = new ArrayDeque<>();
    private final Supplier<List<MutationView>> nextBatchReader = this::readNextBatch;

    private boolean streaming;
    private long reportedBranchId = StreamPosition.NO_BRANCH;
    private long sentSequence;
    private long unelidedSequence;
    private long unextendedSequence;
    private long overdueSequence;
    private long highestSentSequence;
    private long unacknowledgedBytes;
    private @Nullable FragmentedMessage fragmentedMessage;

    /** The size of {@link #fragmentedMessage} if no acknowledgement will release it, and otherwise 0. */
    private long fragmentedBytes;

    // The sizes of the next messages, if they were read and then found no capacity.
    private long refusedBatchBytes;
    private long refusedBodiesBytes;
    private @Nullable RangeReader rangeReader;
    private boolean needsLargeRange;
    private long largeMessageStartTick = NO_LARGE_MESSAGE;

    /** The progress that each fragment of an elided range stands for; 0 for any other message. */
    private int progressPerFragment;

    OutboundSession(int partition, ChangeSource source, SenderContext context, SendQueue queue, long nonce) {
        this.partition = partition;
        this.source = source;
        this.context = context;
        this.queue = queue;
        this.link = queue.getLink();
        this.nonce = nonce;
        this.streamId = source.getStreamId();
    }

    void sendHandshake() {
        link.attachStream();
        link.addMessage(new Message.Open(partition, nonce, source.getOffer()));
    }

    /** Sends the source's branch if the target must store it, and this session has not sent it. */
    void reportBranch() {
        long branchId = source.getReportedBranchId();
        if (branchId != reportedBranchId && streaming && !isObsolete()) {
            reportedBranchId = branchId;
            link.addMessage(new Message.Branch(partition, branchId));
        }
    }

    /** The entries up to {@code overdueSequence} are elided, whatever the shard's backlog. */
    void startStreaming(long checkpoint, long overdueSequence) {
        this.overdueSequence = overdueSequence;
        streaming = true;
        unsentDictionaries.addAll(source.listSessionDictionaries());
        sentSequence = checkpoint;
        highestSentSequence = checkpoint;
    }

    void close() {
        streaming = false;
        link.detachStream();
        rangeReader = null;
        acknowledgeBatches(Long.MAX_VALUE);
        releaseFragments(/* backoffTicks= */ 0);
    }

    /** The target may have dropped a large message for lack of memory, which the messages of other links soon free. */
    void onClosedByTarget() {
        releaseFragments(Math.min(context.tickCount - largeMessageStartTick, MAX_BACKOFF_TICKS));
    }

    boolean isStreaming() {
        return streaming;
    }

    /** Returns whether the source took a new stream ID after the handshake. */
    boolean isObsolete() {
        return source.getStreamId() != streamId;
    }

    void rewind() {
        sentSequence = 0;
    }

    /** Frees the flow-control credit of the batches up to {@code checkpoint}, and returns their size. */
    long acknowledgeBatches(long checkpoint) {
        long sizeBytes = 0;
        while (!unacknowledgedBatches.isEmpty()
                && unacknowledgedBatches.getFirst().lastSequence() <= checkpoint) {
            long batchBytes = unacknowledgedBatches.removeFirst().sizeBytes();
            context.releaseMessage(batchBytes);
            sizeBytes += batchBytes;
        }
        unacknowledgedBytes -= sizeBytes;
        return sizeBytes;
    }

    void setRequestedBodies(List<Long> sequences) {
        requestedBodies.clear();
        requestedBodies.addAll(sequences);
    }

    boolean canSendData() {
        boolean hasBatch = getNextSequence() <= source.getLastSequence()
                && unacknowledgedBytes < MAX_UNACKNOWLEDGED_BYTES
                && canStartMessage(estimateBatchBytes())
                && (!needsLargeRange || canKeepLargeRange());
        return (hasBatch || fragmentedMessage != null || isReadingRange()) && canSend();
    }

    /** Returns whether the session holds part of a budget that is exhausted. */
    boolean isBlockingOthers() {
        return hasLargeRange()
                || (fragmentedBytes > 0 && !context.hasCapacity(fragmentedBytes))
                || unacknowledgedBatches.stream().anyMatch(batch -> !context.hasCapacity(batch.sizeBytes()));
    }

    // A link sends its large messages one after another, because the target must hold each until it is complete.
    private boolean canStartMessage(long sizeBytes) {
        return context.hasCapacity(sizeBytes)
                && (!SenderContext.isLarge(sizeBytes) || context.tickCount >= queue.nextLargeMessageTick);
    }

    // The mean size of the unsent entries saves most reads of a body that would find no capacity.
    private long estimateBatchBytes() {
        long retainedCount = source.getLastSequence() - source.getTrimmedSequence();
        return refusedBatchBytes > 0
                ? refusedBatchBytes
                : (source.getRetainedBytes() - unacknowledgedBytes) / retainedCount;
    }

    /** Returns whether the next turn continues a range. */
    boolean isReadingRange() {
        return hasRange() && canStartMessage(refusedBatchBytes);
    }

    boolean isSendingRange() {
        return progressPerFragment > 0;
    }

    boolean canSendBodies() {
        return !requestedBodies.isEmpty()
                && fragmentedMessage == null
                && canStartMessage(refusedBodiesBytes)
                && canSend();
    }

    /** Sends the next fragment or batch, or reads a page of a range, and returns the number of log entries sent. */
    int sendData() {
        if (fragmentedMessage != null) {
            sendFragment(fragmentedMessage);
            return 0;
        }
        if (sendDictionary()) {
            return 0;
        }
        if ((context.drainMonitor.isEliding() || getNextSequence() <= overdueSequence)
                && getNextSequence() > unelidedSequence) {
            return continueRange();
        }
        rangeReader = null;
        return sendNextBatch();
    }

    /** Sends the next dictionary that the target lacks, and returns whether there was one. */
    private boolean sendDictionary() {
        Mutation dictionary = unsentDictionaries.poll();
        if (dictionary != null) {
            sendMessage(
                    new Message.Batch(partition, List.of(MutationView.of(dictionary))),
                    dictionary.getSizeBytes(),
                    /* isReserved= */ false);
        }
        return dictionary != null;
    }

    private int sendNextBatch() {
        List<MutationView> batch = tryRead(nextBatchReader);
        var message = batch == null ? null : new Message.Batch(partition, batch);
        int sentCount = message != null && tryAdmitBatch(message) ? sendBatch(message) : 0;
        context.progressCount += sentCount;
        context.page.clear();
        return sentCount;
    }

    private List<MutationView> readNextBatch() {
        return BatchReader.readBatch(source, getNextSequence(), context.page);
    }

    private boolean tryAdmitBatch(Message.Batch message) {
        wasRefused = !canStartMessage(message.sizeBytes());
        refusedBatchBytes = wasRefused ? message.sizeBytes() : 0;
        return !wasRefused;
    }

    private int sendBatch(Message.Batch message) {
        List<MutationView> batch = message.mutations();
        long sizeBytes = message.sizeBytes();
        sentSequence = batch.getLast().getSequence();
        // A rewound batch advances no checkpoint, so no acknowledgement would return its credit.
        boolean isNew = sentSequence > highestSentSequence;
        if (isNew) {
            highestSentSequence = sentSequence;
            unacknowledgedBatches.add(new SentBatch(sentSequence, sizeBytes));
            unacknowledgedBytes += sizeBytes;
            context.reserveMessage(sizeBytes);
        }
        context.sentCount += batch.size();
        context.elidedCount += MutationViews.countOmittedBodies(batch);
        sendMessage(message, sizeBytes, /* isReserved= */ isNew);
        return batch.size();
    }

    /**
     * Answers the start of the pending body request until it has made {@code maxReadCount} log reads, and returns their
     * number. A large page counts as several reads, because it may end with an entry that was not requested.
     */
    int sendBodies(int maxReadCount) {
        if (sendDictionary()) {
            return 1;
        }
        var mutations = new ArrayList<Mutation>();
        List<Mutation> page = List.of();
        int readCount = 0;
        long sizeBytes = 0;
        long sequence = 0;
        while (!requestedBodies.isEmpty() && sizeBytes < BatchReader.QUANTUM_BYTES) {
            long nextSequence = requestedBodies.getFirst();
            if (nextSequence > source.getTrimmedSequence() && nextSequence <= source.getLastSequence()) {
                if (!containsSequence(page, nextSequence)) {
                    if (readCount >= maxReadCount) {
                        break;
                    }
                    List<Mutation> nextPage = tryRead(() -> source.readMutations(nextSequence, BODY_PAGE_BYTES));
                    if (nextPage == null) {
                        break;
                    }
                    page = nextPage;
                    readCount += 1 + (int) (MutationRanges.sumSizeBytes(page) / BatchReader.QUANTUM_BYTES);
                }
                Mutation mutation =
                        page.get((int) (nextSequence - page.getFirst().sequence()));
                long messageBytes = sizeBytes + mutation.getSizeBytes();
                wasRefused = !canStartMessage(messageBytes);
                refusedBodiesBytes = wasRefused ? messageBytes : 0;
                if (wasRefused) {
                    break;
                }
                mutations.add(mutation);
                sizeBytes = messageBytes;
            }
            sequence = requestedBodies.removeFirst();
        }
        if (sequence > 0) {
            sendMessage(new Message.Bodies(partition, sequence, mutations), sizeBytes, /* isReserved= */ false);
        }
        return readCount;
    }

    private static boolean containsSequence(List<Mutation> page, long sequence) {
        return !page.isEmpty()
                && sequence >= page.getFirst().sequence()
                && sequence <= page.getLast().sequence();
    }

    private int continueRange() {
        RangeReader reader = rangeReader != null && hasRange()
                ? rangeReader
                : new RangeReader(source::readMutations, getNextSequence());
        rangeReader = null;
        needsLargeRange = false;
        refusedBatchBytes = 0;
        Integer entryCount = reader.isComplete(source.getLastSequence())
                ? Integer.valueOf(0)
                : tryRead(() -> reader.readPage(Link.FRAME_BYTES));
        if (shouldExtendRange(reader)) {
            reader.extendRange();
        }
        if (reader.isLarge() && !tryKeepLargeRange(reader)) {
            return 0;
        }
        // Any other session that waits for a load keeps no part of its range, or all sessions could hold one at once.
        if (entryCount == null) {
            return 0;
        }
        context.progressCount += Math.ceilDiv(entryCount, STEPS_PER_RANGE_ENTRY);
        if (!reader.isComplete(source.getLastSequence())) {
            rangeReader = reader;
            return 0;
        }
        if (reader.isExtensionIneffective()) {
            rangeReader = null;
            unextendedSequence = reader.getMutations().getLast().sequence();
            return 0;
        }
        List<Mutation> range = tryRead(() -> BatchReader.closeBatch(source, reader.getMutations()));
        return range == null ? 0 : sendRange(range, reader);
    }

    // A longer range delays its partition's local writes at the target, and gains nothing if the target is the limit.
    private boolean shouldExtendRange(RangeReader reader) {
        return reader.isComplete(source.getLastSequence())
                && reader.canExtend(source.getLastSequence())
                && reader.getFirstSequence() > unextendedSequence
                && (link.isPathCongested() || context.limiter.isThrottled());
    }

    private boolean tryKeepLargeRange(RangeReader reader) {
        if (!canKeepLargeRange()) {
            needsLargeRange = true;
            wasRefused = true;
            return false;
        }
        if (context.largeRangeOwner != null) {
            context.largeRangeOwner.rangeReader = null;
        }
        context.largeRangeOwner = this;
        rangeReader = reader;
        return true;
    }

    private boolean canKeepLargeRange() {
        OutboundSession owner = context.largeRangeOwner;
        return owner == null || owner == this || !owner.hasLargeRange();
    }

    private boolean hasLargeRange() {
        return rangeReader != null
                && rangeReader.isLarge()
                && hasRange()
                && !source.getControls().paused();
    }

    /** Returns whether part of the next range has been read. A rewind or a trim makes that part useless. */
    private boolean hasRange() {
        return rangeReader != null && rangeReader.getFirstSequence() == getNextSequence();
    }

    private <T> @Nullable T tryRead(Supplier<T> read) {
        T result = source.tryRead(read);
        missedTurn = result == null;
        return result;
    }

    // A range commits as a whole, which delays the target's local writes, so one that saves little is sent in batches.
    private int sendRange(List<Mutation> range, RangeReader reader) {
        var elided = new Message.Batch(
                partition, MutationViews.of(MutationRanges.omitReplacedBodies(range, Mutation.Kind.ELIDED)));
        long rangeBytes = reader.getReadBytes()
                + MutationRanges.sumSizeBytes(
                        range.subList(reader.getMutations().size(), range.size()));
        if (rangeBytes - elided.sizeBytes() < rangeBytes / MIN_SAVING_DIVISOR
                && rangeBytes > BatchReader.QUANTUM_BYTES) {
            rangeReader = null;
            unelidedSequence = range.getLast().sequence();
            return sendNextBatch();
        }
        if (!tryAdmitBatch(elided)) {
            return 0;
        }
        rangeReader = null;
        if (elided.sizeBytes() > FragmentedMessage.FRAGMENT_BYTES) {
            long fragmentCount = Math.ceilDiv(elided.sizeBytes(), FragmentedMessage.FRAGMENT_BYTES);
            progressPerFragment = (int) (range.size() / fragmentCount / STEPS_PER_RANGE_ENTRY);
        }
        return sendBatch(elided);
    }

    private long getNextSequence() {
        return Math.max(sentSequence, source.getTrimmedSequence()) + 1;
    }

    private boolean canSend() {
        return streaming && !source.getControls().paused() && !isObsolete() && !source.isLoading();
    }

    private void sendMessage(Message.ToTarget message, long sizeBytes, boolean isReserved) {
        if (sizeBytes <= FragmentedMessage.FRAGMENT_BYTES) {
            link.addData(message);
            return;
        }
        fragmentedMessage = new FragmentedMessage(context.localSite, message);
        if (SenderContext.isLarge(sizeBytes)) {
            largeMessageStartTick = context.tickCount;
            queue.nextLargeMessageTick = Long.MAX_VALUE;
        }
        fragmentedBytes = isReserved ? 0 : sizeBytes;
        context.reserveMessage(fragmentedBytes);
        sendFragment(fragmentedMessage);
    }

    private void sendFragment(FragmentedMessage message) {
        Message.Fragment fragment = message.takeFragment();
        link.addData(fragment);
        context.progressCount += progressPerFragment;
        if (fragment.last()) {
            releaseFragments(/* backoffTicks= */ 0);
        }
    }

    private void releaseFragments(long backoffTicks) {
        if (largeMessageStartTick != NO_LARGE_MESSAGE) {
            largeMessageStartTick = NO_LARGE_MESSAGE;
            queue.nextLargeMessageTick = context.tickCount + 1 + backoffTicks;
        }
        context.releaseMessage(fragmentedBytes);
        fragmentedBytes = 0;
        progressPerFragment = 0;
        fragmentedMessage = null;
    }
}
