package io.twinsite.partition.state;

import static io.twinsite.fuzz.Decoders.assertRefusedOrStable;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.RecordView;
import io.twinsite.partition.migration.ReleasedEntries;

class EntryFuzzTest {
    @FuzzTest
    void decodesEntry(byte[] input) {
        assertRefusedOrStable(input, entry -> {
            var header = new PartitionHeader();
            var effects = new EffectReader(EntryCodec.readHeader(ReleasedEntries.convertEntry(0, entry), header));
            var record = new RecordView();
            var writer = new ByteWriter();
            EntryCodec.writeHeader(new PartitionHeader(), header, writer);
            while (effects.hasNext()) {
                var effect = effects.readNext(record);
                if (effect == null) {
                    EntryCodec.writeEffect(effects.getEffect(), writer);
                    continue;
                }
                var content = record.hasContent() ? record.getContent() : null;
                EntryCodec.writeDocumentEffect(
                        effect, record.getPartition(), record.getKey(), record.decodeMetadata(), content, writer);
                if (effect == DocumentEffect.LOCAL_WRITE) {
                    EntryCodec.writeStreamPosition(effects.getSequence(), effects.getCreatedMillis(), writer);
                }
            }

            return writer.toByteArray();
        });
    }
}
