package io.twinsite.storage.segment;

import static io.twinsite.storage.PartitionModel.createDocument;
import static io.twinsite.storage.PartitionModel.encodeDocument;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Key;
import io.twinsite.model.RecordView;
import io.twinsite.storage.EngineClock;
import io.twinsite.storage.EntryParser;
import io.twinsite.storage.disk.DiskScheduler;
import io.twinsite.storage.memory.MemoryDisk;
import io.twinsite.storage.wal.ShardLog;
import io.twinsite.storage.wal.WalOptions;
import io.twinsite.storage.wal.WriteAheadLog;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Compaction must find each record where apply has located it. */
class LogSegmentsTest {
    private static final int ENTRY_COUNT = 30;
    private static final int ENTRIES_PER_COMMIT = 3;

    /** An entry is one record between two integers. */
    private static final EntryParser PARSER = (_, payload, consumer) -> {
        payload.readInt();
        consumer.accept(new RecordView().wrap(payload));
    };

    private final MemoryDisk logDisk = new MemoryDisk();
    private final WriteAheadLog wal = WriteAheadLog.open(logDisk, new WalOptions(1, 256 << 10, 2));
    private final ShardLog log = wal.getShard(0);
    private final DiskScheduler scheduler = new DiskScheduler(EngineClock.SYSTEM);
    private final SegmentTable table = new SegmentTable(new MemoryDisk(), scheduler);
    private final LogSegments segments = new LogSegments(table, new SharedLog(wal, logDisk, PARSER), scheduler);
    private final List<RecordView> records = new ArrayList<>();

    @BeforeEach
    void commitEntries() {
        segments.attachToLog();
        for (int index = 1; index <= ENTRY_COUNT; index++) {
            records.add(encodeDocument(0, createDocument(Key.of("pallet-" + index), index, 77 * index), true));
            log.appendEntry(0, index, 1, 0, records.getLast().getBuffer());
            log.putState(0, new byte[index]);
            log.submitBatch();
            if (index % ENTRIES_PER_COMMIT == 0) {
                commitBatches();
            }
        }
    }

    @AfterEach
    void closeFiles() {
        table.close();
        wal.close();
    }

    @Test
    void listsRecordsAtTheLocationsOfTheirEntries() {
        assertThat(listLocations()).hasSize(ENTRY_COUNT).isEqualTo(locateRecords());
    }

    @Test
    void listsRecordsOfRelocatedEntries() {
        var expectedLocations = new ArrayList<>(locateRecords());

        log.relocateEntries(0);
        log.reclaimSpace((_, _) -> {});
        commitBatches();
        expectedLocations.addAll(locateRecords());

        assertThat(listLocations()).doesNotHaveDuplicates().isEqualTo(expectedLocations);
    }

    private void commitBatches() {
        wal.writeCommit();
        wal.syncCommit(_ -> log.pollDurableBatch());
    }

    private List<Long> locateRecords() {
        RecordLocator locator = segments.createLocator(0);
        var locations = new ArrayList<Long>();
        records.forEach(record -> locations.add(locator.locateRecord(record, locations.size() + 1)));
        return locations;
    }

    private List<Long> listLocations() {
        var segment = (LogSegment) table.listSegments().getFirst();
        var locations = new ArrayList<Long>();
        segment.forEachRecord((record, offset) ->
                locations.add(Location.encodeLocation(segment.getId(), offset, record.getRecordBytes())));
        return locations;
    }
}
