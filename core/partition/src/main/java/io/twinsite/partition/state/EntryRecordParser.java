package io.twinsite.partition.state;

import io.twinsite.model.ByteReader;
import io.twinsite.model.RecordView;
import io.twinsite.raft.LogEntry;
import io.twinsite.storage.EntryParser;
import java.util.function.Consumer;

/** Finds the records of the entries that {@link AppliedState} applies directly from the log, for garbage collection. */
public final class EntryRecordParser implements EntryParser {
    private final PartitionHeader header = new PartitionHeader();
    private final RecordView record = new RecordView();

    @Override
    public void forEachRecord(int entryType, ByteReader payload, Consumer<RecordView> consumer) {
        if (entryType != LogEntry.COMMAND
                || !payload.hasRemaining()
                || payload.getBuffer()[payload.getPosition()] != EntryCodec.FORMAT) {
            return;
        }
        EntryCodec.readHeader(payload, header);
        for (var effects = new EffectReader(payload); effects.hasNext(); ) {
            if (effects.readNext(record) != null) {
                consumer.accept(record);
            }
        }
    }
}
