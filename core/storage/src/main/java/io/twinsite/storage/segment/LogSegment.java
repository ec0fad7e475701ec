package io.twinsite.storage.segment;

import io.twinsite.model.MalformedDataException;
import io.twinsite.model.RecordView;
import io.twinsite.storage.CorruptionException;
import io.twinsite.storage.disk.Disk;
import io.twinsite.storage.disk.DiskScheduler;
import io.twinsite.storage.disk.DiskWork;
import io.twinsite.storage.wal.LogFile;
import io.twinsite.storage.wal.Sector;
import io.twinsite.storage.wal.SharedFiles;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.function.ObjIntConsumer;

/**
 * A file of the write-ahead log, whose entries contain the records. An offset counts the payload bytes of its sectors.
 * It is sealed once the log has retired it, because no apply can refer to it afterwards.
 */
public final class LogSegment extends Segment {
    private final LogFile file;
    private final SharedLog log;
    private final SharedFiles files;
    private volatile boolean isRetired;

    LogSegment(LogFile file, SharedLog log, DiskScheduler scheduler) {
        super(file.segmentId(), file.getName(), log.disk(), scheduler, MemorySegment.NULL, /* bindsRecords= */ false);
        this.file = file;
        this.log = log;
        this.files = log.wal().getSharedFiles();
    }

    @Override
    public boolean isSealed() {
        return isRetired;
    }

    // Apply has given the index the version state of these records.
    @Override
    public boolean mayLackVersionState() {
        return false;
    }

    // Until the file is retired, the rest of it counts toward the log's size.
    @Override
    long getDiskBytes() {
        return isRetired ? getFileBytes() : getLiveBytes();
    }

    @Override
    public void markDamaged() {
        boolean wasDamaged = isDamaged();
        super.markDamaged();
        if (!wasDamaged && !isRetired) {
            files.reportDamage(file);
        }
    }

    /** Passes each record before the first damage with its offset. Requires a sealed segment. */
    public void forEachRecord(ObjIntConsumer<RecordView> consumer) {
        try {
            files.forEachEntry(
                    file,
                    (type, payload, baseOffset) -> log.parser()
                            .forEachRecord(
                                    type,
                                    payload,
                                    record -> consumer.accept(record, baseOffset + record.getStartOffset())));
        } catch (IOException | CorruptionException | MalformedDataException _) {
            markDamaged();
        }
    }

    /**
     * Verifies the sectors that the disk holds, through the commit of the last record that may be live.
     *
     * @param buffer has the size of the file
     * @throws CorruptionException if one is damaged or missing
     */
    public void verifySectors(MemorySegment buffer, ByteBuffer scratch, DiskWork work) {
        // The log may append meanwhile.
        int lastIndex = getLastRecordOffset() / Sector.PAYLOAD_BYTES;
        ByteBuffer content = readUncached(buffer, scratch, work).getData().asByteBuffer();
        int fileEnd = content.capacity() / Disk.SECTOR_BYTES;
        for (int index = 0, endIndex = lastIndex + 1; index < endIndex; index++) {
            var sector = new Sector(content, index * Disk.SECTOR_BYTES, index);
            if (index == fileEnd || !sector.isIntact(file.number())) {
                throw reportDamage(index * Sector.PAYLOAD_BYTES);
            }
            // A commit that was larger than the file has extended it, and no record beyond the mapping is live.
            endIndex = Math.max(endIndex, Math.min(fileEnd, sector.getCommitEnd()));
        }
    }

    @Override
    long getFileStart(int offset) {
        return Sector.getFilePosition(offset / Sector.PAYLOAD_BYTES);
    }

    @Override
    long getFileEnd(int endOffset) {
        return Math.min(getFileBytes(), Sector.getFilePosition(Math.ceilDiv(endOffset, Sector.PAYLOAD_BYTES)));
    }

    LogFile getLogFile() {
        return file;
    }

    /** Returns the offset beyond which a record has no {@link Location}, or is not mapped. */
    int getCapacityBytes() {
        return (int) Math.min(Location.MAX_SEGMENT_BYTES, getFileBytes() / Disk.SECTOR_BYTES * Sector.PAYLOAD_BYTES);
    }

    void markRetired() {
        isRetired = true;
    }

    /** Returns the closed file to the log. */
    void releaseFile() throws IOException {
        files.releaseFile(file);
    }
}
