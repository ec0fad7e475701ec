package io.twinsite.storage.index;

import io.twinsite.model.MetadataView;
import io.twinsite.model.RecordView;
import io.twinsite.storage.DamagedPartitionException;
import io.twinsite.storage.DocumentTable;
import io.twinsite.storage.ExpiredKeys;
import io.twinsite.storage.ScanOrder;
import io.twinsite.storage.keyvalue.FrozenChanges;
import io.twinsite.storage.keyvalue.KeyValueReader;
import io.twinsite.storage.segment.Location;
import io.twinsite.storage.segment.SegmentTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One partition's index, which also keeps the segments' live byte counts. The shard thread and the background threads
 * share it through its monitor, which is never held during I/O.
 */
public final class PartitionIndex implements AutoCloseable {
    /** A record whose attributes a write inherits stays live with its replaced body, so a larger one is read instead. */
    private static final int MAX_UNREAD_RECORD_BYTES = 4 << 10;

    private static final int MAX_SEARCHED_EXPIRY_COUNT = 32 << 10;

    private final SegmentTable segments;
    private final UpdateState backgroundState;
    private final LongConsumer recordReleaser;
    private final IndexJournal journal;
    private final DamagedPositions damagedPositions = new DamagedPositions();
    private final AttributeNames attributeNames = new AttributeNames();
    private final IndexSlice[] slices = new IndexSlice[IndexSlice.COUNT];
    private final List<Snapshot> snapshots = new ArrayList<>();
    private final List<IndexSlice> discardedSlices = new ArrayList<>();
    private final Object releaseLock = new Object();

    /** The result of the latest lookup under the monitor. */
    private final IndexChange current = new IndexChange();

    private volatile boolean isLost;
    private boolean isLossCleared;

    @SuppressWarnings("UnusedVariable") // Keeps the JIT compiler from removing the loads.
    private long cacheLoadSink;

    /**
     * What a run of changes needs under the monitor. A shard uses one for all its partitions, which keeps it in the
     * processor's cache.
     *
     * @param replaced the entry that {@link #writeSlot} replaces, which {@link #findReplacedSlot} reads
     */
    record UpdateState(IndexChange replaced, LiveByteChanges liveBytes) {}

    public PartitionIndex(int partition, SegmentTable segments) {
        this.segments = segments;
        this.backgroundState = createUpdateState();
        this.recordReleaser = segments::releaseRecord;
        this.journal = new IndexJournal(partition, slices, attributeNames);
        Arrays.setAll(slices, _ -> new IndexSlice());
    }

    /** Loads the index as of the last flush, before any other call. */
    public void recoverEntries(KeyValueReader store, IndexFiles files) {
        try {
            journal.recoverSlices(store, files);
        } catch (DamagedPartitionException damage) {
            // A partial index may refer to records that are gone.
            Arrays.stream(slices).forEach(IndexSlice::clear);
            isLost = true;
            files.addLostIndexCount(1);
            throw damage;
        }
        segments.recoverLiveRecords(consumer -> forEachLocation(Arrays.asList(slices), consumer));
    }

    /** Returns whether the recovery failed, and the index has not been cleared since. */
    public boolean isLost() {
        return isLost;
    }

    /** Makes the next flush replace the rows of the index that the store may have lost. */
    public synchronized void rewriteJournal() {
        journal.rewriteRows();
    }

    public DamagedPositions getDamagedPositions() {
        return damagedPositions;
    }

    /** Returns whether an entry at {@code position} refers to the record at {@code location}. */
    public synchronized boolean isRecordLive(long position, long location) {
        return tryReadEntryOfRecord(position, location);
    }

    /** Returns whether an entry at {@code position} has all of its metadata in one record, and its content in the other. */
    public synchronized boolean isImportOfRecord(long position, long metadataLocation, long contentLocation) {
        return tryReadEntryOfRecord(position, metadataLocation)
                && current.metadataLocation == metadataLocation
                && current.contentLocation == contentLocation
                && !current.inheritsAttributes;
    }

    /**
     * Takes the version state from {@code head}, the verified record at {@code location}, if that is live. Returns whether
     * this changed the entry.
     */
    public synchronized boolean restoreVersionState(long location, RecordView head) {
        long position = ScanOrder.getPosition(head);
        if (tryReadEntryOfRecord(position, location)) {
            if (location == (current.inheritsAttributes ? current.contentLocation : current.metadataLocation)) {
                current.versionState.setVersion(head);
            }
            if (location == current.metadataLocation) {
                current.versionState.setNameId(attributeNames.getOrAssignId(head));
            }
            int slot = findReplacedSlot(current, backgroundState.replaced());
            if (!backgroundState.replaced().versionState.hasSameContent(current.versionState)) {
                writeSlot(slot, current, backgroundState);
                return true;
            }
        }
        return false;
    }

    /** See {@link DocumentTable#tryReadCachedMetadata}. Also does the work of {@link #readSummary}. */
    public synchronized boolean tryReadCachedMetadata(
            long position, long fingerprint, EntrySummary summary, MetadataView target) {
        // A record that may be damaged must be read, to start its repair.
        return tryReadSummary(position, fingerprint, summary)
                && summary.contentBytes <= MAX_UNREAD_RECORD_BYTES
                && !mayBeDamaged()
                && current.versionState.tryReadMetadata(target);
    }

    /** Like {@link #tryReadCachedMetadata}, for a document of any size, even if its records may be damaged. */
    public synchronized boolean tryReadVersionState(long position, long fingerprint, MetadataView target) {
        return tryReadEntry(position, fingerprint) && current.versionState.tryReadMetadata(target);
    }

    /**
     * Like {@link #findEntry}, but omits a metadata record that supplies only the local attributes or what
     * {@link #tryReadVersionState} does. A write therefore makes the result need no record that is older.
     */
    public synchronized @Nullable IndexEntry findContentEntry(long position, long fingerprint) {
        if (!tryReadEntry(position, fingerprint)) {
            return null;
        }
        boolean needsMetadataRecord = current.contentLocation == Location.NONE
                || !(current.inheritsAttributes || current.versionState.hasVersion());
        long metadataLocation = needsMetadataRecord ? current.metadataLocation : current.contentLocation;
        return new IndexEntry(position, fingerprint, metadataLocation, current.contentLocation, false);
    }

    public synchronized void readSummary(long position, long fingerprint, EntrySummary summary) {
        var _ = tryReadSummary(position, fingerprint, summary);
    }

    /** See {@link DocumentTable#getExpiryMillis}. */
    public synchronized long getExpiryMillis(long position, long fingerprint) {
        return ExpiryTable.toMillis(getSlice(position).getExpiries().getSeconds(position, fingerprint));
    }

    /** See {@link DocumentTable#estimateExpiredCount}. */
    public synchronized long estimateExpiredCount(long timeMillis) {
        return Arrays.stream(slices)
                .mapToLong(
                        slice -> slice.getExpiries().estimateExpiredCount(TimeUnit.MILLISECONDS.toSeconds(timeMillis)))
                .sum();
    }

    public synchronized long countExpiringDocuments() {
        return Arrays.stream(slices)
                .mapToLong(slice -> slice.getExpiries().getEntryCount())
                .sum();
    }

    /**
     * Adds up to {@code maxCount} entries that expire by {@code timeMillis}, and returns the cursor of the next page. A page
     * reads the expiry times of a few large slices at most.
     */
    public synchronized long collectExpiredEntries(
            long cursor, long timeMillis, int maxCount, List<IndexEntry> entries) {
        long timeSeconds = TimeUnit.MILLISECONDS.toSeconds(timeMillis);
        int sliceIndex = (int) (cursor >>> Integer.SIZE);
        int slot = (int) cursor;
        for (long searchedCount = 0; searchedCount < MAX_SEARCHED_EXPIRY_COUNT; sliceIndex++, slot = 0) {
            IndexSlice slice = slices[sliceIndex];
            searchedCount += slice.getExpiries().mayHaveExpired(timeSeconds)
                    ? slice.getExpiries().getEntryCount()
                    : 0;
            slot = slice.getExpiries().visitExpired(slot, timeSeconds, (position, fingerprint) -> {
                entries.add(Objects.requireNonNull(slice.findEntry(position, fingerprint)));
                return entries.size() < maxCount;
            });
            if (slot != ExpiryTable.END_SLOT) {
                break;
            }
            if (sliceIndex == IndexSlice.COUNT - 1) {
                return ExpiredKeys.START;
            }
        }
        return (long) sliceIndex << Integer.SIZE | slot;
    }

    int getOrAssignNameId(RecordView document) {
        return attributeNames.getOrAssignId(document);
    }

    public synchronized @Nullable IndexEntry findEntry(long position, long fingerprint) {
        return getSlice(position).findEntry(position, fingerprint);
    }

    /**
     * Reads the memory that a lookup of {@code position} needs, and returns an arbitrary value. The shard thread may
     * call it without the monitor, because no other thread resizes a slice.
     */
    public long loadCacheLines(long position) {
        return getSlice(position).readHomeSlots(position);
    }

    /** Reads the objects that lead to the slots of {@code position} and to the journal's end, as {@link #loadCacheLines} may. */
    long loadTableObjects(long position) {
        return getSlice(position).getTableBytes() + journal.getBufferBytes();
    }

    UpdateState createUpdateState() {
        return new UpdateState(new IndexChange(), new LiveByteChanges(segments));
    }

    /**
     * Applies the {@code changes} in [fromIndex, toIndex). Each inserts, replaces or removes a key. One without a content
     * location keeps the current one and its expiry time, and one that inherits attributes keeps the metadata location.
     */
    synchronized void applyChanges(IndexChange[] changes, int fromIndex, int toIndex, UpdateState state) {
        for (int index = fromIndex; index < toIndex; index++) {
            applyChange(changes[index], state);
        }
        state.liveBytes().applyChanges();
    }

    private void applyChange(IndexChange change, UpdateState state) {
        IndexChange replaced = state.replaced();
        int slot = findReplacedSlot(change, replaced);
        if (change.contentLocation == Location.NONE && !change.isRemoval()) {
            change.contentLocation = replaced.contentLocation;
            change.expirySeconds = replaced.expirySeconds;
        }
        change.inheritsAttributes = change.inheritsAttributes && !replaced.isRemoval();
        if (change.inheritsAttributes) {
            change.metadataLocation = replaced.metadataLocation;
            change.versionState.setNameId(replaced.versionState.getNameId());
        }
        writeSlot(slot, change, state);
    }

    /** Returns the slot for the key of {@code change}, and copies its entry to {@code replaced}. */
    private int findReplacedSlot(IndexChange change, IndexChange replaced) {
        IndexSlice slice = getSlice(change.position);
        int slot = slice.findSlot(change.position, change.fingerprint);
        if (!slice.tryReadSlot(slot, change.position, replaced)) {
            replaced.setEntry(0, 0, Location.NONE, Location.NONE);
        }
        return slot;
    }

    /** {@code slot} is the latest result of {@link #findReplacedSlot}. The caller must apply the live bytes. */
    private void writeSlot(int slot, IndexChange change, UpdateState state) {
        for (int index = 0; index < snapshots.size(); index++) {
            snapshots.get(index).preserveSlice(IndexSlice.getSliceIndex(change.position));
        }
        IndexSlice slice = getSlice(change.position);
        journal.appendChange(state.replaced(), change, slice.isFirstAtPosition(slot, change.position));
        slice.applyChange(slot, change);
        state.liveBytes().addChange(state.replaced(), change);
    }

    /** Adds the live records in the segments with {@code segmentIds}, in scan order. Reads the whole index. */
    public void collectLiveRecords(BitSet segmentIds, RecordMoves moves, Runnable betweenSlices) {
        for (int sliceIndex = 0; sliceIndex < IndexSlice.COUNT; sliceIndex++) {
            synchronized (this) {
                slices[sliceIndex].collectRecords(segmentIds, moves);
            }
            betweenSlices.run();
        }
    }

    /** Adds to {@code moves} those {@code candidates} in [fromIndex, toIndex) that an entry refers to. */
    public synchronized void selectLiveRecords(RecordMoves candidates, int fromIndex, int toIndex, RecordMoves moves) {
        prefetchEntries(candidates, fromIndex, toIndex);
        for (int index = fromIndex; index < toIndex; index++) {
            if (tryReadMovedEntry(candidates, index)) {
                moves.addRecord(candidates.getPosition(index), candidates.getOldLocation(index));
            }
        }
    }

    /** Refers to the durable copy of each record in [fromIndex, toIndex), unless a write has replaced the original. */
    public synchronized void relocateRecords(RecordMoves moves, int fromIndex, int toIndex) {
        prefetchEntries(moves, fromIndex, toIndex);
        for (int index = fromIndex; index < toIndex; index++) {
            if (tryReadMovedEntry(moves, index)) {
                current.metadataLocation = moves.mapLocation(index, current.metadataLocation);
                current.contentLocation = moves.mapLocation(index, current.contentLocation);
                writeSlot(findReplacedSlot(current, backgroundState.replaced()), current, backgroundState);
            }
        }
        backgroundState.liveBytes().applyChanges();
    }

    /** Returns at least {@code minCount} entries in scan order, unless fewer remain. The result never splits a position. */
    public synchronized List<IndexEntry> listEntries(long fromPosition, int minCount) {
        var entries = new ArrayList<IndexEntry>();
        int firstIndex = IndexSlice.getSliceIndex(fromPosition);
        for (int index = firstIndex; index < IndexSlice.COUNT && entries.size() < minCount; index++) {
            slices[index].collectEntries(index == firstIndex ? fromPosition : ScanOrder.START, minCount, entries);
        }
        return entries;
    }

    /** Sizes an empty index for {@code entryCount} entries, which may then arrive in any order without a resize. */
    public synchronized void reserveEntries(long entryCount) {
        Arrays.stream(slices).forEach(slice -> slice.reserveEntries((int) (entryCount / IndexSlice.COUNT)));
    }

    public synchronized Snapshot openSnapshot() {
        snapshots.add(new Snapshot());
        return snapshots.getLast();
    }

    synchronized long getEntryCount() {
        return journal.getEntryCount();
    }

    /** See {@link IndexJournal#takeChangeCount}. */
    synchronized long takeChangeCount() {
        return journal.takeChangeCount();
    }

    /** See {@link IndexJournal#getOldestFileNumber}. */
    synchronized long getOldestFileNumber() {
        return journal.getOldestFileNumber();
    }

    /** Adds the changes since the previous call to {@code flush}, and to the file that {@code flusher} adds to it later. */
    public synchronized void freezeChanges(List<FrozenChanges> flush, IndexFlusher flusher) {
        if (!isLost) {
            journal.freezeChanges(flush, flusher);
        }
        if (isLossCleared) {
            isLossCleared = false;
            flush.add(new FrozenChanges(_ -> {}, () -> flusher.getFiles().addLostIndexCount(-1)));
        }
        if (!discardedSlices.isEmpty()) {
            flush.add(new FrozenChanges(_ -> releaseDiscardedRecords(), () -> {}));
        }
    }

    /** Returns once the segments no longer count the records that {@link #clear} has discarded as live. */
    public void releaseDiscardedRecords() {
        synchronized (releaseLock) {
            List<IndexSlice> discarded = takeDiscardedSlices();
            forEachLocation(discarded, recordReleaser);
            discarded.forEach(IndexSlice::clear);
        }
    }

    public synchronized void clear() {
        for (int sliceIndex = 0; sliceIndex < slices.length; sliceIndex++) {
            for (Snapshot snapshot : snapshots) {
                snapshot.preserveSlice(sliceIndex);
            }
            // Releasing the records takes linear time, so a background thread does it.
            discardedSlices.add(slices[sliceIndex]);
            slices[sliceIndex] = new IndexSlice();
        }
        journal.clear();
        isLossCleared |= isLost;
        isLost = false;
    }

    @Override
    public synchronized void close() {
        List.copyOf(snapshots).forEach(Snapshot::close);
        discardedSlices.forEach(IndexSlice::clear);
        journal.freeMemory();
        Arrays.stream(slices).forEach(IndexSlice::clear);
    }

    private IndexSlice getSlice(long position) {
        return slices[IndexSlice.getSliceIndex(position)];
    }

    /** Copies the key's entry to {@link #current}, or returns false if there is none. */
    private boolean tryReadEntry(long position, long fingerprint) {
        IndexSlice slice = getSlice(position);
        return slice.tryReadSlot(slice.findSlot(position, fingerprint), position, current);
    }

    private boolean tryReadSummary(long position, long fingerprint, EntrySummary summary) {
        boolean exists = tryReadEntry(position, fingerprint);
        summary.contentBytes = exists ? Location.getRoundedBytes(current.contentLocation) : 0;
        summary.onlyAttributeName = exists ? attributeNames.findName(current.versionState.getNameId()) : null;
        return exists;
    }

    private boolean mayBeDamaged() {
        return segments.getSegment(current.metadataLocation).isDamaged()
                || (current.inheritsAttributes
                        && segments.getSegment(current.contentLocation).isDamaged());
    }

    private boolean tryReadMovedEntry(RecordMoves moves, int index) {
        return tryReadEntryOfRecord(moves.getPosition(index), moves.getOldLocation(index));
    }

    /** Copies the entry that refers to {@code location} to {@link #current}, or returns false if there is none. */
    private boolean tryReadEntryOfRecord(long position, long location) {
        IndexSlice slice = getSlice(position);
        return slice.tryReadSlot(slice.findSlotByLocation(position, location), position, current);
    }

    // No branch depends on these loads, so the processor overlaps their cache misses.
    private void prefetchEntries(RecordMoves moves, int fromIndex, int toIndex) {
        for (int index = fromIndex; index < toIndex; index++) {
            cacheLoadSink += loadCacheLines(moves.getPosition(index));
        }
    }

    private synchronized List<IndexSlice> takeDiscardedSlices() {
        List<IndexSlice> discarded = List.copyOf(discardedSlices);
        discardedSlices.clear();
        return discarded;
    }

    private static void forEachLocation(List<IndexSlice> sourceSlices, LongConsumer consumer) {
        sourceSlices.forEach(slice -> slice.forEachEntry(
                entry -> IndexEntry.forEachLocation(entry.metadataLocation, entry.contentLocation, consumer)));
    }

    /** A point-in-time view that copies the locations of each slice just before its first change. */
    public final class Snapshot implements AutoCloseable {
        private final @Nullable LocationList[] copies = new LocationList[IndexSlice.COUNT];
        private final long entryCount =
                Arrays.stream(slices).mapToLong(IndexSlice::getEntryCount).sum();

        private Snapshot() {}

        public long getEntryCount() {
            return entryCount;
        }

        /** Returns a list per slice, which is valid until {@link #close}. Holds the monitor for one slice at a time. */
        public List<LocationList> copySlices() {
            var lists = new ArrayList<LocationList>();
            for (int sliceIndex = 0; sliceIndex < IndexSlice.COUNT; sliceIndex++) {
                synchronized (PartitionIndex.this) {
                    preserveSlice(sliceIndex);
                    lists.add(Objects.requireNonNull(copies[sliceIndex]));
                }
            }
            return lists;
        }

        @Override
        public void close() {
            synchronized (PartitionIndex.this) {
                if (snapshots.remove(this)) {
                    Arrays.stream(copies).filter(Objects::nonNull).forEach(LocationList::freeMemory);
                }
            }
        }

        private void preserveSlice(int sliceIndex) {
            if (copies[sliceIndex] == null) {
                copies[sliceIndex] = slices[sliceIndex].copyLocations();
            }
        }
    }
}
