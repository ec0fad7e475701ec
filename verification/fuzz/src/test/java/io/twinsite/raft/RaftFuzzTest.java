package io.twinsite.raft;

import static io.twinsite.fuzz.Decoders.assertRefusedOrStable;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.raft.link.FrameBodyReader;
import io.twinsite.raft.link.FrameHeader;

class RaftFuzzTest {
    private static final RaftSettings SETTINGS = RaftSettings.createDefault(1024);

    @FuzzTest
    void decodesFrame(byte[] input) {
        assertRefusedOrStable(input, frame -> {
            var reader = new ByteReader(frame);
            var writer = new ByteWriter();
            var header = FrameHeader.readFrom(reader);
            header.writeTo(writer);
            for (Envelope envelope : Envelope.readAll(new FrameBodyReader().assembleBody(header, reader), SETTINGS)) {
                envelope.writeTo(writer);
            }
            return writer.toByteArray();
        });
    }

    @FuzzTest
    void decodesState(byte[] input) {
        assertRefusedOrStable(input, state -> PersistentState.decode(state).encode());
    }
}
