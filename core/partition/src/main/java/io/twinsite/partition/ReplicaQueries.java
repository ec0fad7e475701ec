package io.twinsite.partition;

import io.twinsite.model.ConflictRecord;
import io.twinsite.model.Content;
import io.twinsite.model.Document;
import io.twinsite.model.Key;
import io.twinsite.model.Version;
import io.twinsite.partition.api.ChangeCursor;
import io.twinsite.partition.api.ChangePage;
import io.twinsite.partition.api.ConflictFeedPage;
import io.twinsite.partition.api.ConflictFilter;
import io.twinsite.partition.api.ConflictPage;
import io.twinsite.partition.api.FailoverLog;
import io.twinsite.partition.api.LockStatus;
import io.twinsite.partition.api.PartitionQueries;
import io.twinsite.partition.api.PartitionStatus;
import io.twinsite.partition.api.PurgedRange;
import io.twinsite.partition.api.ScanPage;
import io.twinsite.partition.api.Verdict;
import io.twinsite.partition.compression.BodyDecoder;
import io.twinsite.partition.compression.BodyDictionary;
import io.twinsite.partition.conflict.ConflictFeedReader;
import io.twinsite.partition.conflict.ConflictReader;
import io.twinsite.partition.dictionary.PartitionDictionaries;
import io.twinsite.partition.feed.FeedEpochs;
import io.twinsite.partition.feed.FeedId;
import io.twinsite.partition.lock.LockRecord;
import io.twinsite.partition.state.AppliedState;
import io.twinsite.partition.state.HeaderField;
import io.twinsite.partition.state.PartitionHeader;
import io.twinsite.partition.state.Table;
import io.twinsite.storage.DocumentPage;
import io.twinsite.storage.NotResidentException;
import io.twinsite.storage.RecordScan;
import io.twinsite.storage.RecordVisitor;
import io.twinsite.storage.ScanOrder;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Answers queries from one replica's committed state. */
final class ReplicaQueries implements PartitionQueries {
    private static final int MAX_PAGE_ITEMS = 10_000;
    private static final int MAX_SCAN_BYTES = 256 << 10;
    private static final int MAX_DECODED_BYTES = 4 << 20;

    private final AppliedState state;
    private final PartitionHeader header;
    private final LongSupplier historyId;
    private final ConflictReader conflicts;
    private final VerdictReader verdicts;
    private final Predicate<Key> isLockQueued;

    ReplicaQueries(AppliedState state, LongSupplier historyId, Predicate<Key> isLockQueued) {
        this.historyId = historyId;
        this.state = state;
        this.header = state.getHeader();
        this.conflicts = new ConflictReader(state);
        this.verdicts = new VerdictReader(state);
        this.isLockQueued = isLockQueued;
    }

    @Override
    public ConflictPage listConflicts(ConflictFilter filter, byte @Nullable [] cursor, int limit) {
        return conflicts.listConflicts(filter, cursor, clampLimit(limit));
    }

    @Override
    public ConflictFeedPage readConflictFeed(@Nullable ChangeCursor cursor, int limit, boolean mayBeStale) {
        FeedId feedId = createFeedId(state.getConflictEpochs());
        if (mayBeStale
                && cursor != null
                && feedId.mayBeFromLaterEpoch(cursor, header.getValue(HeaderField.CONFLICTS_LOST))) {
            return new ConflictFeedPage(List.of(), cursor, false);
        }
        return new ConflictFeedReader(state, feedId).readPage(cursor, clampLimit(limit));
    }

    @Override
    public @Nullable ConflictRecord findConflict(Key key, Version loserVersion) {
        return conflicts.findConflict(key, loserVersion);
    }

    @Override
    public List<PurgedRange> listPurgedRanges() {
        return conflicts.listPurgedRanges();
    }

    @Override
    public Verdict findVerdict(Key key, Version version, long sourceSequence) {
        return verdicts.findVerdict(key, version, sourceSequence);
    }

    @Override
    public Verdict findLocalVerdict(Key key, Version version) {
        return verdicts.findLocalVerdict(key, version);
    }

    @Override
    public boolean isVersionRetained(Key key, Version version) {
        return verdicts.isVersionRetained(key, version);
    }

    @Override
    public ChangeCursor getEndCursor() {
        return stampCursor(ChangeCursor.ofSequence(header.getValue(HeaderField.CHANGE_SEQUENCE)));
    }

    @Override
    public ChangeCursor stampCursor(ChangeCursor cursor) {
        return getFeedId().stampCursor(cursor);
    }

    @Override
    public long watchChanges(Runnable listener) {
        return state.getChangeFeed().watchChanges(listener);
    }

    @Override
    public @Nullable ChangePage readRetainedChanges(ChangeCursor cursor, int limit) {
        return state.getChangeFeed().readRetainedChanges(cursor, clampLimit(limit), getFeedId());
    }

    @Override
    public ChangePage readChanges(ChangeCursor cursor, int limit, boolean mayBeStale) {
        if (mayBeStale && getFeedId().mayBeFromLaterEpoch(cursor, header.getValue(HeaderField.CHANGE_SEQUENCE))) {
            return new ChangePage(List.of(), cursor, false);
        }
        return state.getChangeFeed().readChanges(cursor, clampLimit(limit), getFeedId());
    }

    @Override
    public FailoverLog getFailoverLog() {
        return state.getChangeFeed().getFailoverLog(getFeedId());
    }

    @Override
    public void extendChangeRetention(long sequence) {
        state.getChangeFeed().extendRetention(sequence);
    }

    @Override
    public @Nullable Document readChangedDocument(Key key, long changeSequence) {
        var table = state.getStorage().getDocuments();
        var metadata = table.getMetadata(key);
        if (metadata == null || metadata.changeSequence() > changeSequence) {
            return metadata == null ? null : new Document(key, metadata, Content.EMPTY);
        }
        Content content = Objects.requireNonNull(table.getDocument(key)).content();
        return new Document(key, metadata, state.getBodyDecoder().decodeContent(content));
    }

    @Override
    public NotResidentException prefetchDocuments(List<Key> keys, NotResidentException miss) {
        var table = state.getStorage().getDocuments();
        var loads = new ArrayList<CompletableFuture<?>>(List.of(miss.getLoad()));
        long loadedBytes = 0;
        for (Key key : new LinkedHashSet<>(keys)) {
            loadedBytes += table.estimateSizeBytes(key);
            if (loadedBytes > MAX_DECODED_BYTES) {
                break;
            }
            var load = new CompletableFuture<Key>();
            if (table.prefetchDocument(key, /* includesContent= */ true, () -> load.complete(key))) {
                loads.add(load);
            }
        }
        return new NotResidentException(CompletableFuture.allOf(loads.toArray(CompletableFuture<?>[]::new)));
    }

    @Override
    public DocumentPage scanMetadata(long position, int limit) {
        return state.getStorage().getDocuments().scanMetadata(position, clampLimit(limit));
    }

    @Override
    public LockStatus getLockStatus(Key key) {
        return LockRecord.readCommitted(state, key).toStatus(state.getClock().getNanos(), isLockQueued.test(key));
    }

    @Override
    public ScanPage scanDocuments(long position, int limit, Predicate<Document> needsContent) {
        if (state.getStorage().getAppliedIndex() == 0) {
            // An unfinished snapshot import may hold documents without their dictionaries.
            return new ScanPage(List.of(), ScanOrder.END);
        }
        var table = state.getStorage().getDocuments();
        var page = state.getLostDocuments()
                .readPage(
                        clampLimit(limit),
                        /* awaitsPossibleCopy= */ false,
                        count -> table.scanDocuments(position, count, MAX_SCAN_BYTES));
        var documents = new ArrayList<Document>();
        long decodedBytes = 0;
        for (var document : page.documents()) {
            // Keys with equal positions must share a page.
            if (decodedBytes >= MAX_DECODED_BYTES
                    && ScanOrder.getPosition(document.key())
                            != ScanOrder.getPosition(documents.getLast().key())) {
                return new ScanPage(documents, ScanOrder.getPosition(document.key()));
            }
            var content = needsContent.test(document)
                    ? state.getBodyDecoder().decodeContent(document.content())
                    : Content.EMPTY;
            documents.add(new Document(document.key(), document.metadata(), content));
            decodedBytes += content.getSizeBytes();
        }
        return new ScanPage(documents, page.nextPosition(), page.lostRecords());
    }

    @Override
    public long visitRecords(long position, RecordVisitor visitor) {
        return state.getStorage().getAppliedIndex() == 0
                ? ScanOrder.END
                : state.getStorage().getDocuments().visitRecords(position, visitor);
    }

    @Override
    public @Nullable RecordScan openRecordScan() {
        return state.getStorage().getAppliedIndex() == 0
                ? null
                : state.getStorage().getDocuments().openRecordScan(Set.of());
    }

    @Override
    public List<BodyDictionary> loadDictionaries() {
        return state.getStorage().getAppliedIndex() == 0
                ? List.of()
                : PartitionDictionaries.readIds(state.getTable(Table.DICTIONARIES)::getRecord).stream()
                        .map(state.getBodyDecoder()::loadDictionary)
                        .toList();
    }

    @Override
    public BodyDecoder getBodyDecoder() {
        return state.getBodyDecoder();
    }

    @Override
    public long getConflictLogLossMillis() {
        return conflicts.getLossMillis();
    }

    @Override
    public PartitionStatus getStatus() {
        return new PartitionStatus(
                header.getValue(HeaderField.DOCUMENT_COUNT),
                header.getValue(HeaderField.TOMBSTONE_COUNT),
                header.getValue(HeaderField.CONFLICT_COUNT),
                header.getValue(HeaderField.CONFLICTS_LOST),
                header.getValue(HeaderField.CONFLICTS_WON),
                header.getValue(HeaderField.LOCK_COUNT),
                header.getValue(HeaderField.DEFERRED_COUNT),
                header.getValue(HeaderField.LAST_SEQUENCE),
                header.getValue(HeaderField.TRIMMED_SEQUENCE),
                header.getValue(HeaderField.CHECKPOINT),
                header.getValue(HeaderField.CHANGE_SEQUENCE),
                header.getValue(HeaderField.MISSING_BODY_COUNT),
                header.getValue(HeaderField.RECOVERY_STATE));
    }

    private FeedId getFeedId() {
        return createFeedId(state.getChangeEpochs());
    }

    private FeedId createFeedId(FeedEpochs epochs) {
        return new FeedId(header.getValue(HeaderField.OUTBOUND_STREAM_ID), historyId.getAsLong(), epochs);
    }

    private static int clampLimit(int limit) {
        return Math.clamp(limit, 1, MAX_PAGE_ITEMS);
    }
}
