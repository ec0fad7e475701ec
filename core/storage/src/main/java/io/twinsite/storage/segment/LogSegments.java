package io.twinsite.storage.segment;

import io.twinsite.model.RecordView;
import io.twinsite.storage.StorageException;
import io.twinsite.storage.disk.DiskScheduler;
import io.twinsite.storage.disk.MediaErrors;
import io.twinsite.storage.wal.LogFile;
import io.twinsite.storage.wal.SegmentKeeper;
import io.twinsite.storage.wal.ShardLog;
import io.twinsite.storage.wal.WalAddress;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Makes the files of the write-ahead log segments of a {@link SegmentTable}. Thread-safe. */
public final class LogSegments implements SegmentKeeper {
    private final SegmentTable table;
    private final SharedLog log;
    private final DiskScheduler scheduler;
    private final Map<Integer, LogSegment> unretiredSegmentsByNumber = new ConcurrentHashMap<>();

    /** The files up to this one predate the restart. */
    private int lastRecoveredNumber;

    /** Adds the existing files to {@code table}, before any index is recovered. */
    public LogSegments(SegmentTable table, SharedLog log, DiskScheduler scheduler) {
        this.table = table;
        this.log = log;
        this.scheduler = scheduler;
        for (LogFile file : log.wal().getSharedFiles().listFiles()) {
            var segment = new LogSegment(file, log, scheduler);
            if (table.tryRecoverSegment(segment)) {
                mapRecoveredFile(segment);
                unretiredSegmentsByNumber.put(file.number(), segment);
            }
            lastRecoveredNumber = file.number();
        }
    }

    /** Starts to receive new files. Requires that all indexes are recovered, which reserves the IDs of missing files. */
    public void attachToLog() {
        log.wal().getSharedFiles().attachKeeper(this);
    }

    public RecordLocator createLocator(int shardIndex) {
        return new ShardLocator(log.wal().getShard(shardIndex));
    }

    @Override
    public int allocateSegmentId() {
        return table.allocateId();
    }

    @Override
    public void addFile(LogFile file) throws IOException {
        var segment = new LogSegment(file, log, scheduler);
        segment.mapFile();
        table.addSegment(segment);
        unretiredSegmentsByNumber.put(file.number(), segment);
    }

    @Override
    public void retireFile(LogFile file) {
        LogSegment segment = unretiredSegmentsByNumber.remove(file.number());
        if (segment == null) {
            return;
        }
        if (file.number() > lastRecoveredNumber && segment.getLastRecordOffset() == 0) {
            // No index has ever referred to it, so a full node can recycle it without waiting for a flush.
            table.releaseLogSegment(segment);
        } else {
            segment.markRetired();
        }
    }

    @Override
    public void onFileDamaged(LogFile file) {
        LogSegment segment = unretiredSegmentsByNumber.get(file.number());
        if (segment != null) {
            segment.markDamaged();
        }
    }

    @Override
    public long getLiveBytes(LogFile file) {
        LogSegment segment = unretiredSegmentsByNumber.get(file.number());
        return segment == null ? 0 : segment.getLiveBytes();
    }

    private static void mapRecoveredFile(LogSegment segment) {
        try {
            segment.mapFile();
        } catch (IOException exception) {
            if (!MediaErrors.isFileDamage(exception)) {
                throw new StorageException("cannot map segment: file=" + segment.describeFile(), exception);
            }
            segment.markUnreadable(exception);
        }
    }

    private final class ShardLocator implements RecordLocator {
        private final ShardLog shardLog;

        // The entry of the previous record, and its segment.
        private long payloadAddress = WalAddress.NONE;
        private @Nullable LogSegment segment;

        ShardLocator(ShardLog shardLog) {
            this.shardLog = shardLog;
        }

        @Override
        public long locateRecord(RecordView record, long logIndex) {
            long address = shardLog.findPayloadAddress(record.getPartition(), logIndex);
            if (address == WalAddress.NONE) {
                return Location.NONE;
            }
            if (address != payloadAddress) {
                selectEntry(address);
            }
            int offset = WalAddress.getOffset(address) + record.getStartOffset();
            return segment == null
                            || segment.isDamaged()
                            || offset > segment.getCapacityBytes() - record.getRecordBytes()
                    ? Location.NONE
                    : Location.encodeLocation(segment.getId(), offset, record.getRecordBytes());
        }

        private void selectEntry(long address) {
            int number = WalAddress.getSegmentNumber(address);
            if (number != WalAddress.getSegmentNumber(payloadAddress)) {
                segment = unretiredSegmentsByNumber.get(number);
            }
            payloadAddress = address;
            if (segment != null && WalAddress.getOffset(address) < segment.getCapacityBytes()) {
                segment.raiseLastRecordOffset(WalAddress.getOffset(address));
            }
        }
    }
}
