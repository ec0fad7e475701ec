package io.twinsite.server.kv;

import static java.util.Objects.requireNonNull;

import io.twinsite.partition.api.ChangeCursor;
import io.twinsite.partition.api.FailoverLog;
import io.twinsite.partition.api.PartitionQueries;
import io.twinsite.partition.feed.ChangePusher;
import io.twinsite.partition.feed.DocumentStream;
import io.twinsite.partition.feed.DocumentStream.Interruption;
import io.twinsite.partition.feed.DocumentStream.LargeItem;
import io.twinsite.partition.feed.DocumentStream.Page;
import io.twinsite.partition.feed.DocumentStream.Step;
import io.twinsite.protocol.kv.KvFrame;
import io.twinsite.server.buffer.BufferBudget;
import io.twinsite.server.collection.CollectionManifest;
import io.twinsite.server.collection.ManifestSource;
import io.twinsite.server.gateway.NotLeaderException;
import io.twinsite.server.kv.DcpEncoder.EndReason;
import io.twinsite.storage.DamagedDocumentException;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The open streams of one DCP connection, which take turns. A stream that has caught up waits for its shard's {@link
 * ChangePusher}, and one stream at a time runs its backfill. Only the {@link DcpProducer}'s thread may use it.
 */
final class DcpStreams {
    private static final int MAX_BATCH_STREAM_COUNT = 64;

    private final DcpBackend backend;
    private final ManifestSource manifests;
    private final DcpSettings settings;
    private final ChangePusher.Subscription subscription;
    private final Consumer<KvFrame> output;
    private final BufferBudget.Account backfillAccount;
    private final Map<Integer, Stream> streams = new HashMap<>();
    private final SequencedSet<Integer> readyPartitions = new LinkedHashSet<>();
    private final SequencedSet<Integer> backfillPartitions = new LinkedHashSet<>();

    /** These wait for the repair of a document, or for the manifest entry of a collection. */
    private final SequencedSet<Integer> blockedPartitions = new LinkedHashSet<>();

    private long largeItemBytes;
    private boolean isBackfillNext;

    private final class Stream {
        final DocumentStream reader;
        final DcpEncoder encoder;
        final long endSequence;
        boolean isSubscribed;
        private long backfillBytes;

        Stream(int partition, int opaque, DcpStreamRequest request, FailoverLog log) {
            reader = new DocumentStream(
                    request.position(), log, request.needsPurgedDeletes(), request.filter(), this::tryResizeBackfill);
            encoder = new DcpEncoder(partition, opaque, request.position().sequence(), settings, output);
            endSequence = request.endSequence();
        }

        private boolean tryResizeBackfill(long newBytes) {
            if (newBytes <= backfillBytes) {
                backfillAccount.releaseBytes(backfillBytes - newBytes);
            } else if (!backfillAccount.reserveIfAvailable(newBytes - backfillBytes)) {
                return false;
            }
            backfillBytes = newBytes;
            return true;
        }
    }

    /** {@code step} is null if the stream is blocked. {@code endCursor} is the feed's at the time of the read. */
    private record Read(@Nullable Step step, ChangeCursor endCursor) {}

    DcpStreams(KvBackend node, DcpSettings settings, ChangePusher.Subscription subscription, Consumer<KvFrame> output) {
        this.backend = node.getDcpBackend();
        this.manifests = node.getManifests();
        this.settings = settings;
        this.subscription = subscription;
        this.output = output;
        this.backfillAccount = backend.backfillBudget().openAccount();
    }

    boolean isOpen(int partition) {
        return streams.containsKey(partition);
    }

    void openStream(int partition, int opaque, DcpStreamRequest request, FailoverLog log) {
        var stream = new Stream(partition, opaque, request, log);
        streams.put(partition, stream);
        readyPartitions.add(partition);
        if (stream.reader.hasReached(stream.endSequence)) {
            endStream(partition, EndReason.COMPLETE);
        }
    }

    void endStream(int partition, EndReason reason) {
        Stream stream = streams.remove(partition);
        if (stream != null) {
            stream.reader.dropBackfill();
            List.of(readyPartitions, backfillPartitions, blockedPartitions).forEach(set -> set.remove(partition));
            if (reason != EndReason.CLOSED || settings.endsClosedStreams()) {
                stream.encoder.writeEnd(reason);
            }
        }
    }

    /** Follows a push for {@code partition}, which was the last one unless {@code isStillSubscribed}. */
    void wakeStream(int partition, boolean isStillSubscribed) {
        Stream stream = streams.get(partition);
        if (stream != null) {
            stream.isSubscribed &= isStillSubscribed;
            if (!blockedPartitions.contains(partition)) {
                scheduleStream(partition, stream);
            }
        }
    }

    void retryBlockedStreams() {
        while (!blockedPartitions.isEmpty()) {
            wakeStream(blockedPartitions.removeFirst(), /* isStillSubscribed= */ true);
        }
    }

    /** Frees the memory of the backfills, which then scan again. */
    void dropBackfills() {
        streams.values().forEach(stream -> stream.reader.dropBackfill());
        readyPartitions.addAll(backfillPartitions);
        backfillPartitions.clear();
    }

    boolean hasWork() {
        return !readyPartitions.isEmpty() || !backfillPartitions.isEmpty();
    }

    /** Returns the least {@code maxBytes} with which {@link #sendBatch} makes progress, or 0 if that is unknown. */
    long getLargeItemBytes() {
        return largeItemBytes;
    }

    /** Sends up to about {@code maxBytes} of the streams whose turn it is. Requires {@link #hasWork}. */
    void sendBatch(long maxBytes) {
        // A stream that asked for more memory gets the next turn.
        if (largeItemBytes == 0) {
            isBackfillNext = !isBackfillNext;
        }
        isBackfillNext = readyPartitions.isEmpty() || (isBackfillNext && !backfillPartitions.isEmpty());
        List<Integer> partitions = isBackfillNext
                ? List.of(backfillPartitions.getFirst())
                : readyPartitions.stream()
                        .limit(largeItemBytes > 0 ? 1 : MAX_BATCH_STREAM_COUNT)
                        .toList();
        largeItemBytes = 0;
        Map<Integer, Optional<Read>> reads = readSteps(partitions, maxBytes);
        var caughtUpCursors = new HashMap<Integer, ChangeCursor>();
        for (int partition : partitions) {
            Optional<Read> read = reads.get(partition);
            if (read == null) {
                endStream(partition, EndReason.STATE_CHANGED);
            } else if (read.isPresent()) {
                handleRead(partition, read.get(), maxBytes, caughtUpCursors);
            }
        }
        backend.subscriptions().subscribeToPartitions(subscription, caughtUpCursors);
    }

    /** Omits the partitions that this node no longer leads. A read is empty if the others took all of {@code maxBytes}. */
    private Map<Integer, Optional<Read>> readSteps(List<Integer> partitions, long maxBytes) {
        var remainingBytes = new AtomicLong(maxBytes);
        try {
            if (isBackfillNext) {
                int partition = partitions.getFirst();
                return Map.of(
                        partition,
                        backend.replicas()
                                .scanLeader(
                                        partition, leader -> readStep(partition, leader.getQueries(), remainingBytes)));
            }
            return backend.replicas()
                    .queryLeaders(partitions, (partition, queries) -> readStep(partition, queries, remainingBytes));
        } catch (NotLeaderException _) {
            return Map.of();
        }
    }

    // Runs on the shard's thread, while the producer's waits.
    private Optional<Read> readStep(int partition, PartitionQueries queries, AtomicLong remainingBytes) {
        Stream stream = getStream(partition);
        if (remainingBytes.get() == 0) {
            return Optional.empty();
        }
        try {
            Step step = stream.reader.readStep(queries, stream.endSequence, remainingBytes.get());
            if (step instanceof Page page) {
                remainingBytes.addAndGet(-page.sizeBytes());
            } else if (step instanceof LargeItem) {
                remainingBytes.set(0);
            }
            return Optional.of(new Read(step, queries.getEndCursor()));
        } catch (DamagedDocumentException _) {
            return Optional.of(new Read(null, queries.getEndCursor()));
        }
    }

    private void handleRead(int partition, Read read, long maxBytes, Map<Integer, ChangeCursor> caughtUpCursors) {
        Stream stream = getStream(partition);
        switch (read.step()) {
            case null -> blockStream(partition);
            case Interruption interruption ->
                endStream(
                        partition,
                        interruption == Interruption.NEW_BRANCH ? EndReason.STATE_CHANGED : EndReason.ROLLBACK);
            case LargeItem(long sizeBytes) -> {
                largeItemBytes = sizeBytes > maxBytes ? sizeBytes : 0;
                if (!stream.reader.isBackfilling()) {
                    readyPartitions.addFirst(partition);
                }
            }
            case Page page -> {
                if (trySendPage(partition, stream, page) && !page.hasMore() && !stream.isSubscribed) {
                    stream.isSubscribed = true;
                    caughtUpCursors.put(partition, read.endCursor());
                }
            }
            default -> {
                stream.reader.applyStep(read.step());
                scheduleStream(partition, stream);
            }
        }
    }

    private boolean trySendPage(int partition, Stream stream, Page page) {
        CollectionManifest manifest = manifests.getCachedManifest();
        if (page.items().stream()
                .anyMatch(item -> manifest.findId(item.document().key().getCollection()) == null)) {
            // Partitions replicate independently, so a document can arrive before its collection's entry.
            var _ = manifests.refreshManifest();
            blockStream(partition);
            return false;
        }
        stream.encoder.writePage(stream.reader.getPosition(), page, stream.reader.isBackfilling(), manifest);
        stream.reader.applyStep(page);
        readyPartitions.remove(partition);
        if (stream.reader.hasReached(stream.endSequence)) {
            endStream(partition, EndReason.COMPLETE);
            return false;
        }
        if (page.hasMore()) {
            scheduleStream(partition, stream);
        } else {
            backfillPartitions.remove(partition);
        }
        return true;
    }

    private void scheduleStream(int partition, Stream stream) {
        boolean isBackfilling = stream.reader.isBackfilling();
        (isBackfilling ? readyPartitions : backfillPartitions).remove(partition);
        (isBackfilling ? backfillPartitions : readyPartitions).add(partition);
    }

    private void blockStream(int partition) {
        readyPartitions.remove(partition);
        backfillPartitions.remove(partition);
        blockedPartitions.add(partition);
    }

    private Stream getStream(int partition) {
        return requireNonNull(streams.get(partition));
    }
}
