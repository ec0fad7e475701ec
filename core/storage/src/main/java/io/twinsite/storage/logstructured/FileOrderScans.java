package io.twinsite.storage.logstructured;

import io.twinsite.model.RecordView;
import io.twinsite.storage.CorruptionException;
import io.twinsite.storage.DamagedDocumentException;
import io.twinsite.storage.RecordScan;
import io.twinsite.storage.disk.DiskClass;
import io.twinsite.storage.disk.DiskWork;
import io.twinsite.storage.index.LocationList;
import io.twinsite.storage.index.PartitionIndex;
import io.twinsite.storage.segment.Location;
import io.twinsite.storage.segment.ReadPlan;
import io.twinsite.storage.segment.SegmentTable;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An engine's open {@link RecordScan}s. A log file interleaves all partitions, so a scan starts at the segment that another
 * has read last, and wraps around. The first to reach a page waits for the disk, and the others find it cached
 * (journal/bulk-transfer.md).
 */
final class FileOrderScans implements AutoCloseable {
    /** Reading this many more bytes takes about as long as another read. Each open scan may need the bytes of a gap. */
    private static final int GAP_BYTES_PER_SCAN = 16 << 10;

    private static final int MAX_GAP_BYTES = 512 << 10;
    private static final int MAX_BATCH_DOCUMENT_COUNT = 4096;

    /** Bounds the duration of a batch whose records are sparse, and so keeps the scans close to each other. */
    private static final long MAX_BATCH_SPAN_BYTES = 32 << 20;

    private static final DiskWork WORK = DiskWork.of(DiskClass.SNAPSHOT, 0.5);

    private final SegmentTable segments;
    private final ReclamationEpochs epochs;
    private final Set<Scan> openScans = ConcurrentHashMap.newKeySet();
    private volatile int lastSegmentId;

    FileOrderScans(SegmentTable segments, ReclamationEpochs epochs) {
        this.segments = segments;
        this.epochs = epochs;
    }

    /** Call it on the shard's thread. Omits the entries whose metadata is at one of {@code excludedLocations}. */
    RecordScan openScan(int partition, PartitionIndex index, Set<Long> excludedLocations) {
        var scan = new Scan(partition, index, excludedLocations);
        openScans.add(scan);
        return scan;
    }

    /** Waits for the running reads, because the engine frees their memory next. */
    @Override
    public void close() {
        for (Scan scan : List.copyOf(openScans)) {
            synchronized (scan.readLock) {
                scan.close();
            }
        }
    }

    private final class Scan implements RecordScan {
        private final Object readLock = new Object();
        private final long epoch = epochs.pinEpoch();
        private final int partition;
        private final PartitionIndex index;
        private final PartitionIndex.Snapshot snapshot;
        private final Set<Long> excludedLocations;

        // The first read creates these.
        private @Nullable LocationList sortedEntries;
        private @Nullable RecordAssembler assembler;

        private volatile int nextIndex;
        private boolean isReading;
        private boolean isClosed;

        Scan(int partition, PartitionIndex index, Set<Long> excludedLocations) {
            this.partition = partition;
            this.index = index;
            this.snapshot = index.openSnapshot();
            this.excludedLocations = excludedLocations;
        }

        @Override
        public long getDocumentCount() {
            return snapshot.getEntryCount();
        }

        @Override
        public boolean hasNextBatch() {
            return nextIndex < snapshot.getEntryCount();
        }

        @Override
        public int estimateNextRecordBytes() {
            return runRead(entries -> getStoredBytes(entries, nextIndex));
        }

        @Override
        public void readBatch(int targetBytes, Consumer<RecordView> consumer) {
            nextIndex = runRead(entries -> {
                int endIndex = loadBatch(entries, targetBytes);
                passDocuments(entries, endIndex, consumer);
                return endIndex;
            });
        }

        @Override
        public synchronized void close() {
            if (!isClosed && !isReading) {
                releaseResources();
            }
            isClosed = true;
        }

        private int runRead(Function<LocationList, Integer> read) {
            synchronized (readLock) {
                beginRead();
                try {
                    if (sortedEntries == null) {
                        sortedEntries = LocationList.sortByFile(snapshot.copySlices(), lastSegmentId);
                        snapshot.close();
                    }
                    return read.apply(sortedEntries);
                } finally {
                    endRead();
                }
            }
        }

        private synchronized void beginRead() {
            if (isClosed) {
                throw new IllegalStateException("the scan is closed: partition=" + partition);
            }
            isReading = true;
        }

        private synchronized void endRead() {
            isReading = false;
            if (isClosed) {
                releaseResources();
            }
        }

        private void releaseResources() {
            snapshot.close();
            if (sortedEntries != null) {
                sortedEntries.freeMemory();
            }
            epochs.unpinEpoch(epoch);
            openScans.remove(this);
        }

        /** Brings the next batch into the page cache, and returns the index after its last entry. */
        private int loadBatch(LocationList entries, int targetBytes) {
            int maxGapBytes = Math.min(MAX_GAP_BYTES, GAP_BYTES_PER_SCAN * openScans.size());
            int maxCount = Math.min(MAX_BATCH_DOCUMENT_COUNT, entries.getCount() - nextIndex);
            long[] locations = new long[2 * maxCount];
            int locationCount = 0;
            int endIndex = nextIndex;
            long storedBytes = 0;
            long spanBytes = 0;
            long previousLocation = Location.NONE;
            for (; endIndex < nextIndex + maxCount && spanBytes < MAX_BATCH_SPAN_BYTES; endIndex++) {
                storedBytes += getStoredBytes(entries, endIndex);
                if (storedBytes > targetBytes && endIndex > nextIndex) {
                    break;
                }
                locations[locationCount++] = entries.getMetadataLocation(endIndex);
                if (entries.hasSeparateContent(endIndex)) {
                    locations[locationCount++] = entries.getContentLocation(endIndex);
                }
                long location = locations[locationCount - 1];
                long gapBytes = Location.getDistanceBytes(previousLocation, location);
                spanBytes += gapBytes <= maxGapBytes ? gapBytes : 0;
                previousLocation = location;
            }
            lastSegmentId = Location.getSegmentId(previousLocation);
            new ReadPlan(locations, locationCount, maxGapBytes).executeInSteps(segments, WORK);
            return endIndex;
        }

        private void passDocuments(LocationList entries, int endIndex, Consumer<RecordView> consumer) {
            if (assembler == null) {
                assembler = new RecordAssembler(segments, partition);
            }
            for (int entryIndex = nextIndex; entryIndex < endIndex; entryIndex++) {
                if (excludedLocations.isEmpty()
                        || !excludedLocations.contains(entries.getMetadataLocation(entryIndex))) {
                    consumer.accept(readDocument(assembler, entries, entryIndex));
                }
            }
            assembler.releaseBuffers();
        }

        private RecordView readDocument(RecordAssembler reader, LocationList entries, int entryIndex) {
            try {
                return reader.assembleRecord(entries, entryIndex);
            } catch (CorruptionException cause) {
                long position = entries.getPosition(entryIndex);
                index.getDamagedPositions().addUrgentPosition(position);
                throw new DamagedDocumentException(
                        "%s, partition=%d, position=%d".formatted(cause.getMessage(), partition, position),
                        partition,
                        position);
            }
        }

        private static int getStoredBytes(LocationList entries, int entryIndex) {
            return Location.getRoundedBytes(entries.getMetadataLocation(entryIndex))
                    + (entries.hasSeparateContent(entryIndex)
                            ? Location.getRoundedBytes(entries.getContentLocation(entryIndex))
                            : 0);
        }
    }
}
