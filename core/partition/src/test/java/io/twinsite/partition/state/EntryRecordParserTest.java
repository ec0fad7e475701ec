package io.twinsite.partition.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.Content;
import io.twinsite.model.ContentView;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.raft.LogEntry;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class EntryRecordParserTest {
    private static final Key KEY = Key.of("pallet-1");

    private final ByteWriter entry = new ByteWriter();

    @Test
    void findsRecordsBetweenOtherEffects() {
        var header = new PartitionHeader();
        header.setValue(HeaderField.CHECKPOINT, 1000);
        // The entry starts in the middle of its commit.
        entry.writeInt(-1);
        EntryCodec.writeHeader(new PartitionHeader(), header, entry);
        int writeOffset = addRecord(DocumentEffect.LOCAL_WRITE);
        EntryCodec.writeStreamPosition(300, 400, entry);
        EntryCodec.writeEffect(new Effect.SetRecord(1, new byte[3], new byte[40]), entry);
        int importOffset = addRecord(DocumentEffect.IMPORT);
        int replicatedOffset = addRecord(DocumentEffect.REPLICATED_WRITE);

        var payload = new ByteReader(entry.toByteArray(), Integer.BYTES, entry.getSize() - Integer.BYTES);

        assertThat(listOffsets(LogEntry.COMMAND, payload)).containsExactly(writeOffset, importOffset, replicatedOffset);
    }

    @Test
    void skipsFragmentsAndEntriesOfRaft() {
        EntryCodec.writeHeader(new PartitionHeader(), new PartitionHeader(), entry);
        addRecord(DocumentEffect.REPLICATED_WRITE);
        byte[] fragment = EntryFragments.encodeFragment(entry.toByteArray(), 0, entry.getSize() - 1);

        assertThat(listOffsets(LogEntry.COMMAND, new ByteReader(fragment))).isEmpty();
        assertThat(listOffsets(LogEntry.COMMAND, new ByteReader(new byte[0]))).isEmpty();
        assertThat(listOffsets(LogEntry.COMMAND + 1, new ByteReader(entry.toByteArray())))
                .isEmpty();
    }

    /** Returns the offset of the record, which follows its effect's code. */
    private int addRecord(DocumentEffect effect) {
        int offset = entry.getSize() + 1;
        ContentView content = effect.isWrite() ? new ContentView().wrap(Content.ofRaw(0, new byte[100])) : null;
        EntryCodec.writeDocumentEffect(effect, 0, KEY, DocumentMetadata.ABSENT, content, entry);
        return offset;
    }

    private static List<Integer> listOffsets(int entryType, ByteReader payload) {
        var offsets = new ArrayList<Integer>();
        new EntryRecordParser().forEachRecord(entryType, payload, record -> offsets.add(record.getStartOffset()));
        return offsets;
    }
}
