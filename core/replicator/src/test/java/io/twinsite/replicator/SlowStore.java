package io.twinsite.replicator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Attributes;
import io.twinsite.model.Content;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.Mutation;
import io.twinsite.model.MutationView;
import io.twinsite.model.MutationViews;
import io.twinsite.model.NodeClock;
import io.twinsite.model.Resolution;
import io.twinsite.model.Site;
import io.twinsite.model.StreamControls;
import io.twinsite.model.StreamOffer;
import io.twinsite.model.StreamPosition;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import io.twinsite.replicator.api.ChangeSource;
import io.twinsite.replicator.api.MetadataResult;
import io.twinsite.replicator.api.TargetStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** One partition of an independent store that commits late and can race the replicator between its read and swap. */
final class SlowStore implements ChangeSource, TargetStore {
    record Stored(Version version, VersionVector vector, Content content) {}

    private static final Stored ABSENT = new Stored(Version.NONE, VersionVector.EMPTY, Content.EMPTY);

    final Map<Key, Stored> documents = new HashMap<>();
    final List<Mutation> log = new ArrayList<>();
    final List<Long> resolvedSequences = new ArrayList<>();
    final TreeMap<Long, Mutation> losers = new TreeMap<>();
    final List<Mutation> deferredWrites = new ArrayList<>();
    final Set<Key> lockedKeys = new HashSet<>();
    StreamControls controls = StreamControls.DEFAULTS;
    Consumer<Key> afterMetadataRead = _ -> {};
    int maxMutationsPerCommit = Integer.MAX_VALUE;
    long peakUncommittedCount;
    long extraBytesPerVerdict;
    long promptCommitCount;
    long readCount;
    long readCallCount;
    long readBytes;
    boolean commitsStalled;
    boolean closing;
    boolean diskFull;
    boolean overloaded;
    boolean nearOverload;

    private final Site site;
    private final NodeClock clock;
    private final Map<Key, Long> casByKey = new HashMap<>();
    private final List<Runnable> commitActions = new ArrayList<>();
    private long pendingBytes;
    private long lastSequence;
    private long trimmedSequence;
    private long retainedBytes;
    private long checkpoint;
    private long committedCheckpoint;

    SlowStore(Site site, NodeClock clock) {
        this.site = site;
        this.clock = clock;
    }

    Mutation writeDocument(Key key, Content content) {
        Stored previous = documents.getOrDefault(key, ABSENT);
        long timestamp =
                Math.max(clock.getWallNanos() & ~0xFFFFL, previous.version().timestamp() + 1);
        var version = new Version(timestamp, site);
        var mutation = new Mutation(
                log.size() + 1L,
                Mutation.Kind.PUT,
                key,
                version,
                previous.vector().withVersion(version),
                content,
                clock.getWallMillis());
        storeWinner(mutation);
        log.add(mutation);
        retainedBytes += mutation.getSizeBytes();
        return mutation;
    }

    /** Drains unlocked queues and commits everything; returns whether the log has new committed entries. */
    boolean commitChanges() {
        if (commitsStalled) {
            return false;
        }
        for (Mutation write : deferredWrites) {
            if (!lockedKeys.contains(write.key())) {
                Stored current = documents.getOrDefault(write.key(), ABSENT);
                recordVerdict(
                        write,
                        Resolution.resolveWrite(write.version(), write.vector(), current.version(), current.vector()));
            }
        }
        deferredWrites.removeIf(write -> !lockedKeys.contains(write.key()));
        peakUncommittedCount = Math.max(peakUncommittedCount, checkpoint - committedCheckpoint);
        committedCheckpoint = Math.min(checkpoint, committedCheckpoint + maxMutationsPerCommit);
        pendingBytes = 0;
        commitActions.forEach(Runnable::run);
        commitActions.clear();
        boolean appended = lastSequence < log.size();
        lastSequence = log.size();
        return appended;
    }

    @Override
    public long getStreamId() {
        return StreamOffer.INITIAL_STREAM_ID;
    }

    @Override
    public StreamOffer getOffer() {
        return new StreamOffer(getStreamId(), getStreamId(), 1, 0, trimmedSequence);
    }

    @Override
    public void verifyPosition(StreamPosition position, Consumer<Boolean> callback) {
        callback.accept(true);
    }

    @Override
    public StreamControls getControls() {
        return controls;
    }

    @Override
    public long getTrimmedSequence() {
        return trimmedSequence;
    }

    @Override
    public long getClockMillis() {
        return clock.getWallMillis();
    }

    @Override
    public long getLastSequence() {
        return lastSequence;
    }

    @Override
    public long getRetainedBytes() {
        return retainedBytes;
    }

    @Override
    public void viewMutations(long fromSequence, int maxBytes, MutationViews page) {
        assertThat(fromSequence).isBetween(trimmedSequence + 1, lastSequence);
        page.clear();
        for (int index = (int) fromSequence - 1, pageBytes = 0; index < lastSequence && pageBytes < maxBytes; index++) {
            page.addView().wrap(log.get(index));
            pageBytes += page.getLast().getSizeBytes();
        }
        readCount += page.size();
        readCallCount++;
        readBytes += MutationViews.sumSizeBytes(page);
    }

    @Override
    public void releaseMutations(long throughSequence) {
        while (trimmedSequence < throughSequence) {
            retainedBytes -= log.get((int) trimmedSequence++).getSizeBytes();
        }
    }

    @Override
    public void openStream(StreamOffer offer, Consumer<StreamPosition> callback) {
        committedCheckpoint = checkpoint;
        callback.accept(new StreamPosition(offer.streamId(), StreamPosition.NO_BRANCH, checkpoint));
    }

    @Override
    public boolean isClosing() {
        return closing || diskFull;
    }

    @Override
    public boolean hasRefusedForDiskSpace() {
        return diskFull;
    }

    @Override
    public boolean isNearOverload() {
        return nearOverload;
    }

    @Override
    public boolean hasRoomFor(long pendingBytes, long sizeBytes) {
        return !nearOverload;
    }

    @Override
    public boolean isOverloaded() {
        return overloaded;
    }

    @Override
    public MetadataResult readMetadata(MutationView write) {
        Key key = write.getKey();
        if (isBlocked(key)) {
            return new MetadataResult.Locked();
        }
        Stored stored = documents.get(key);
        MetadataResult result = stored == null
                ? new MetadataResult.NotFound()
                : createFound(stored.version(), stored.vector(), casByKey.get(key));
        afterMetadataRead.accept(key);
        return result;
    }

    @Override
    public boolean compareAndSwap(MutationView view, long expectedCas, Resolution resolution) {
        Mutation mutation = view.toMutation();
        if (isBlocked(mutation.key())
                || casByKey.getOrDefault(mutation.key(), MetadataResult.ABSENT_CAS) != expectedCas) {
            return false;
        }
        advanceCheckpoint(mutation);
        recordVerdict(mutation, resolution);
        return true;
    }

    @Override
    public void deferMutation(Mutation mutation) {
        advanceCheckpoint(mutation);
        deferredWrites.add(mutation);
    }

    @Override
    public void applyEntry(Mutation entry) {
        advanceCheckpoint(entry);
    }

    @Override
    public void suspendCommit(List<MutationView> resolved) {
        commitsStalled = true;
    }

    @Override
    public void resumeCommit() {
        commitsStalled = false;
    }

    @Override
    public long getPendingBytes() {
        return pendingBytes;
    }

    @Override
    public void runAfterCommit(Runnable action) {
        promptCommitCount++;
        runAfterDeferrableCommit(action);
    }

    @Override
    public void runAfterDeferrableCommit(Runnable action) {
        commitActions.add(action);
    }

    @Override
    public long getCommittedCheckpoint() {
        return committedCheckpoint;
    }

    @Override
    public long getReleasedSequence() {
        var neededSequences = new ArrayList<>(listMissingBodies(0, 1));
        deferredWrites.stream()
                .filter(write -> write.kind() == Mutation.Kind.ELIDED)
                .forEach(write -> neededSequences.add(write.sequence()));
        return neededSequences.stream().mapToLong(sequence -> sequence - 1).reduce(committedCheckpoint, Math::min);
    }

    @Override
    public boolean hasMissingBodies() {
        return getReleasedSequence() < committedCheckpoint;
    }

    @Override
    public List<Long> listMissingBodies(long afterSequence, int maxCount) {
        return losers.tailMap(afterSequence, false).values().stream()
                .filter(loser -> loser.kind() == Mutation.Kind.ELIDED)
                .map(Mutation::sequence)
                .limit(maxCount)
                .toList();
    }

    @Override
    public void storeMissingBody(long sequence, Mutation original) {
        assertThat(original).isNotNull();
        losers.put(sequence, original);
        pendingBytes += original.getSizeBytes();
    }

    private boolean isBlocked(Key key) {
        return lockedKeys.contains(key)
                || deferredWrites.stream().anyMatch(write -> write.key().equals(key));
    }

    private void advanceCheckpoint(Mutation mutation) {
        assertThat(mutation.sequence()).isEqualTo(++checkpoint);
        pendingBytes += mutation.getSizeBytes();
    }

    private void recordVerdict(Mutation write, Resolution resolution) {
        assertThat(resolution).isNotEqualTo(Resolution.DUPLICATE);
        resolvedSequences.add(write.sequence());
        pendingBytes += extraBytesPerVerdict;
        if (resolution == Resolution.LOST) {
            Stored winner = documents.get(write.key());
            documents.put(
                    write.key(),
                    new Stored(winner.version(), winner.vector().withVersion(write.version()), winner.content()));
            losers.put(write.sequence(), write);
        } else if (!write.kind().isBodyOmitted()) {
            storeWinner(write);
        }
    }

    private void storeWinner(Mutation write) {
        VersionVector vector =
                documents.getOrDefault(write.key(), ABSENT).vector().withVersion(write.version());
        documents.put(write.key(), new Stored(write.version(), vector, write.content()));
        casByKey.merge(write.key(), 1L, Long::sum);
    }

    private static MetadataResult createFound(Version version, VersionVector vector, long cas) {
        return new MetadataResult.Found(new DocumentMetadata(version, vector, false, cas, 0, Attributes.EMPTY));
    }
}
