package io.twinsite.partition.conflict;

import io.twinsite.model.Content;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.Version;
import io.twinsite.model.WinnerContent;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.shard.ResourceLimits;
import io.twinsite.partition.state.Table;
import io.twinsite.storage.DamagedDocumentException;
import io.twinsite.storage.NotResidentException;
import io.twinsite.storage.PendingLoads;
import io.twinsite.storage.TableRecord;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Copies the content of conflict winners from their documents. A small one is part of each record. Records share a larger
 * copy while the leader caches its ID, so adding a record reads no table.
 */
public final class WinnerStore {
    static final int MIN_SHARED_CONTENT_BYTES = 2 << 10;

    private static final WinnerContent SHARED_CONTENT = WinnerContent.of(Content.EMPTY);
    private static final int LARGE_CONTENT_BYTES = 16 << 10;
    private static final int MAX_CACHED_SMALL_COPIES = 128;
    private static final int MAX_CACHED_LARGE_COPIES = 1024;
    private static final int MAX_CACHED_INLINE_WINNERS = 8;

    private final LeaderState state;
    private final ResourceLimits resourceLimits;

    // Separate caches keep the many small winners from evicting those that are expensive to copy again.
    private final SequencedMap<Key, Copy> smallCopies = new LinkedHashMap<>();
    private final SequencedMap<Key, Copy> largeCopies = new LinkedHashMap<>();

    // Reading a small winner's document also decodes its local attributes, which may be large.
    private final SequencedMap<Key, InlineWinner> inlineWinners = new LinkedHashMap<>();

    private record InlineWinner(Version version, WinnerContent content) {}

    private record Copy(Version version, long winnerId, long referenceCount, boolean isLarge) {}

    /** {@code content} is what the record holds of its winner. */
    record Reference(WinnerContent content, long winnerId) {}

    WinnerStore(LeaderState state) {
        this.state = state;
        this.resourceLimits = state.getContext().getResourceLimits();
    }

    /**
     * Returns whether a loss to {@code current} can be recorded without waiting for the disk, a repair or memory.
     * Otherwise the loser must join the document's queue, whose drain waits for all three.
     */
    public boolean canCopyNow(Key key, DocumentMetadata current) {
        if (current.deleted() || findCopy(key, current.version()) != null) {
            return true;
        }
        if (!resourceLimits.hasWinnerCapacity() || !hasEngineRoomFor(key)) {
            return false;
        }
        if (findInlineWinner(key, current.version()) != null) {
            return true;
        }
        try {
            Content content = state.getContext().getStorage().readResident(() -> state.getContent(key));
            if (current.changeSequence() != 0) {
                cacheIfInline(key, current.version(), WinnerContent.of(content));
            }
            return true;
        } catch (NotResidentException | DamagedDocumentException _) {
            return false;
        }
    }

    /** Returns whether a drain may apply another entry of {@code key}, which may copy the document. */
    public boolean hasCapacityFor(Key key) {
        return resourceLimits.hasWinnerCapacity() || !isLargeDocument(key);
    }

    /** Returns false if a copy of the document for a loser from the other site would take the clients' room in the engine. */
    public boolean hasEngineRoomFor(Key key) {
        return resourceLimits.hasRoomForReplication() || !isLargeDocument(key);
    }

    private boolean isLargeDocument(Key key) {
        return state.getCommitted().getStorage().getDocuments().estimateSizeBytes(key) >= LARGE_CONTENT_BYTES;
    }

    /** Runs {@code write}. If it replaces a lock holder's {@code version}, keeps that content for later losers. */
    public void runRetainingHolder(Key key, Version version, Runnable write) {
        var before = state.getMetadata(key);
        WinnerContent content = before != null && before.version().equals(version) ? readDocument(key, before) : null;
        write.run();
        if (content != null && isReplaced(key, version)) {
            putContent(WinnerRows.encodeHolderKey(key, version), content);
        }
    }

    /** Returns false while the content that {@link #runRetainingHolder} kept is being loaded. */
    public boolean tryLoadHolder(Key key, Version version, PendingLoads loads) {
        return !isReplaced(key, version)
                || loads.tryRead(state.getContext().getStorage(), () -> readRetainedHolder(key, version)) != null;
    }

    /** Deletes the content that {@link #runRetainingHolder} kept. */
    public void releaseHolder(Key key, Version version) {
        if (isReplaced(key, version)) {
            state.deleteRecord(Table.CONFLICT_WINNERS, WinnerRows.encodeHolderKey(key, version));
        }
    }

    /** Stores or shares the content of {@code version} for the record with {@code sequence}. */
    Reference addReference(Key key, Version version, long sequence) {
        return addReference(key, version, sequence, () -> readWinner(key, version));
    }

    /** Calls {@code winnerReader} only if no copy of {@code version} is cached. */
    Reference addReference(Key key, Version version, long sequence, Supplier<WinnerContent> winnerReader) {
        Copy copy = findCopy(key, version);
        if (copy != null) {
            putCount(copy.winnerId(), copy.referenceCount() + 1);
            cacheCopy(key, new Copy(version, copy.winnerId(), copy.referenceCount() + 1, copy.isLarge()));
            return new Reference(SHARED_CONTENT, copy.winnerId());
        }
        WinnerContent winner = Objects.requireNonNullElseGet(findInlineWinner(key, version), winnerReader);
        cacheIfInline(key, version, winner);
        if (winner.content().getSizeBytes() < MIN_SHARED_CONTENT_BYTES) {
            state.chargeCopiedContent(winner.content().getSizeBytes());
            return new Reference(winner, ConflictReferences.NO_WINNER_ID);
        }
        putContent(Table.CONFLICT_COPIES, WinnerRows.encodeContentKey(sequence), winner);
        cacheCopy(key, new Copy(version, sequence, 1, winner.content().getSizeBytes() >= LARGE_CONTENT_BYTES));
        return new Reference(SHARED_CONTENT, sequence);
    }

    /** Returns the committed reference counts of {@code winnerIds} that have a row, with one load for all of them. */
    Map<Long, byte[]> readCountRows(Stream<Long> winnerIds) {
        return state
                .getCommitted()
                .getTable(Table.CONFLICT_WINNERS)
                .getRecords(winnerIds.distinct().map(WinnerRows::encodeCountKey).toList(), Integer.MAX_VALUE)
                .stream()
                .collect(Collectors.toMap(row -> WinnerRows.decodeWinnerId(row.key()), TableRecord::value));
    }

    /** Deletes the content with its last reference. {@code countRows} is from {@link #readCountRows} in this turn. */
    void removeReference(Key key, ConflictReferences references, Map<Long, byte[]> countRows) {
        long winnerId = references.winnerId();
        evictCopy(key);
        byte[] countKey = WinnerRows.encodeCountKey(winnerId);
        byte[] countRow = state.isRecordPending(Table.CONFLICT_WINNERS, countKey)
                ? state.getRecord(Table.CONFLICT_WINNERS, countKey)
                : countRows.get(winnerId);
        long referenceCount = WinnerRows.decodeCount(countRow);
        if (referenceCount > 1) {
            putCount(winnerId, referenceCount - 1);
            return;
        }
        RowAddress address = references.getWinnerAddress();
        state.deleteRecord(address.table(), address.key());
        if (countRow != null) {
            state.deleteRecord(Table.CONFLICT_WINNERS, countKey);
        }
    }

    private boolean isReplaced(Key key, Version version) {
        var current = state.getMetadata(key);
        return current == null || !current.version().equals(version);
    }

    private WinnerContent readWinner(Key key, Version version) {
        if (version.equals(Version.NONE)) {
            return WinnerContent.DELETED;
        }
        var current = state.getMetadata(key);
        return current != null && current.version().equals(version)
                ? readDocument(key, current)
                : readRetainedHolder(key, version);
    }

    private WinnerContent readRetainedHolder(Key key, Version version) {
        return WinnerRows.decodeContent(
                state.getRecord(Table.CONFLICT_WINNERS, WinnerRows.encodeHolderKey(key, version)));
    }

    WinnerContent readDocument(Key key, DocumentMetadata current) {
        if (current.deleted()) {
            return WinnerContent.DELETED;
        }
        if (current.changeSequence() == 0) {
            // The placeholder for lost metadata has a version that does not identify the stored content.
            return WinnerContent.UNAVAILABLE;
        }
        try {
            return WinnerContent.of(state.getContent(key));
        } catch (DamagedDocumentException _) {
            return WinnerContent.UNAVAILABLE;
        }
    }

    void putContent(byte[] rowKey, WinnerContent content) {
        putContent(Table.CONFLICT_WINNERS, rowKey, content);
    }

    private void putContent(Table table, byte[] rowKey, WinnerContent content) {
        byte[] value = WinnerRows.encodeContent(content);
        state.putRecord(table, rowKey, value);
        state.chargeCopiedContent(value.length);
    }

    private void putCount(long winnerId, long referenceCount) {
        state.putRecord(
                Table.CONFLICT_WINNERS, WinnerRows.encodeCountKey(winnerId), WinnerRows.encodeCount(referenceCount));
    }

    private @Nullable WinnerContent findInlineWinner(Key key, Version version) {
        InlineWinner winner = inlineWinners.get(key);
        return winner != null && winner.version().equals(version) ? winner.content() : null;
    }

    private void cacheIfInline(Key key, Version version, WinnerContent winner) {
        if (winner.state() == WinnerContent.State.PRESENT
                && winner.content().getSizeBytes() < MIN_SHARED_CONTENT_BYTES) {
            inlineWinners.putLast(key, new InlineWinner(version, winner));
            if (inlineWinners.size() > MAX_CACHED_INLINE_WINNERS) {
                inlineWinners.pollFirstEntry();
            }
        }
    }

    private @Nullable Copy findCopy(Key key, Version version) {
        Copy copy = smallCopies.containsKey(key) ? smallCopies.get(key) : largeCopies.get(key);
        return copy != null && copy.version().equals(version) ? copy : null;
    }

    private void cacheCopy(Key key, Copy copy) {
        evictCopy(key);
        var copies = copy.isLarge() ? largeCopies : smallCopies;
        copies.put(key, copy);
        if (copies.size() > (copy.isLarge() ? MAX_CACHED_LARGE_COPIES : MAX_CACHED_SMALL_COPIES)) {
            copies.pollFirstEntry();
        }
    }

    private void evictCopy(Key key) {
        smallCopies.remove(key);
        largeCopies.remove(key);
    }
}
