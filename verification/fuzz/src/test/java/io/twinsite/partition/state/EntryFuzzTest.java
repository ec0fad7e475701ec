package io.twinsite.partition.state;

import static io.twinsite.fuzz.Decoders.assertRefusedOrStable;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import java.util.ArrayList;

class EntryFuzzTest {
    @FuzzTest
    void decodesEntry(byte[] input) {
        assertRefusedOrStable(input, entry -> {
            var header = new PartitionHeader();
            ByteReader reader = EntryCodec.readHeader(entry, header);
            var effects = new ArrayList<Effect>();
            while (reader.hasRemaining()) {
                effects.add(EntryCodec.readEffect(reader));
            }
            var writer = new ByteWriter();
            EntryCodec.writeEntry(new PartitionHeader(), header, effects, writer);
            return writer.toByteArray();
        });
    }
}
