package io.twinsite.shard.replication;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.StreamOffer;
import io.twinsite.partition.state.EntryCodec;
import io.twinsite.partition.state.HeaderField;
import io.twinsite.partition.state.PartitionHeader;
import io.twinsite.partition.state.Table;
import io.twinsite.shard.replication.PartitionHost.Backup;
import java.util.List;

/** Converts backups to the state of release 0.3.0, which had low branch generations and stored no predecessors. */
final class UntrackedBackups {
    /** The range of the rows of {@code InboundBranches} and {@code BranchTree}. */
    private static final byte[] FIRST_BRANCH_ROW = {4};

    private static final byte[] BRANCH_ROW_LIMIT = {8};

    private UntrackedBackups() {}

    static Backup convertBackup(Backup backup) {
        return convertBackup(backup, FIRST_BRANCH_ROW, BRANCH_ROW_LIMIT, HeaderField.MAY_HAVE_FORKED.index());
    }

    /** Also removes what cluster version 1, of releases 0.1.0 and 0.1.1, did not store. */
    static Backup convertToVersion1(Backup backup) {
        return convertBackup(backup, new byte[0], null, HeaderField.ELAPSED_CLOCK_OFFSET.index());
    }

    private static Backup convertBackup(Backup backup, byte[] firstRowKey, byte[] rowKeyLimit, int fieldCount) {
        var engine = backup.engine().copyDurableState();
        var storage = engine.getPartition(0);
        var table = storage.getTable(Table.REPLACED_STREAMS.getId());
        table.scanRecords(firstRowKey, rowKeyLimit, Integer.MAX_VALUE, Integer.MAX_VALUE)
                .forEach(row -> table.deleteRecord(row.key()));
        byte[] header = convertHeader(storage.getHeader(), fieldCount);
        storage.setHeaderEncoder(() -> header);
        storage.markApplied(storage.getAppliedIndex());
        engine.flushShards();
        return new Backup(engine, backup.writes());
    }

    private static byte[] convertHeader(byte[] encodedHeader, int fieldCount) {
        var header = new PartitionHeader();
        ByteReader remainder = EntryCodec.readHeader(encodedHeader, header);
        for (var field : List.of(HeaderField.BRANCH_ID, HeaderField.INBOUND_BRANCH_ID)) {
            if (StreamOffer.isTrackedBranch(header.getValue(field))) {
                // The lowest generation is that of the empty branch.
                header.setValue(field, header.getValue(field) - StreamOffer.TRACKED_BRANCH_BASE + (1L << Integer.SIZE));
            }
        }
        for (int index = fieldCount; index < HeaderField.FIELD_COUNT; index++) {
            header.setValue(new HeaderField.Quantity(index), 0);
        }
        var writer = new ByteWriter();
        EntryCodec.writeHeader(new PartitionHeader(), header, writer);
        writer.writeRaw(encodedHeader, remainder.getPosition(), remainder.getRemainingBytes());
        return writer.toByteArray();
    }
}
