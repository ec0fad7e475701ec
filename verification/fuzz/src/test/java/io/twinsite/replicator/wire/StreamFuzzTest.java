package io.twinsite.replicator.wire;

import static io.twinsite.fuzz.Decoders.assertRefusedOrStable;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.Content;
import io.twinsite.model.Key;
import io.twinsite.model.Mutation;
import io.twinsite.model.MutationView;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.provider.MethodSource;

class StreamFuzzTest {
    @AutoClose
    private static final SectionCompressor COMPRESSOR = new SectionCompressor();

    @MethodSource("createSeeds")
    @FuzzTest
    void decodesFrame(byte[] input) {
        assertRefusedOrStable(input, frame -> {
            var reader = new ByteReader(frame);
            var header = FrameHeader.readFrom(reader);
            return encodeFrame(header, new DecodedPayload().decodeCopy(reader, Site.WEST, COMPRESSOR));
        });
    }

    // The larger body makes the encoder use zstd, whose framing the fuzzer would not find.
    static Stream<byte[]> createSeeds() {
        var version = new Version(1L << 40, Site.WEST);
        return Stream.of(1, 4000)
                .map(bodyBytes -> new Mutation(
                        1,
                        Mutation.Kind.PUT,
                        Key.of("k"),
                        version,
                        VersionVector.EMPTY.withVersion(version),
                        Content.ofRaw(0, new byte[bodyBytes]),
                        0))
                .map(mutation -> encodeFrame(
                        new FrameHeader(1, 1, 1, 0),
                        List.of(new Message.Batch(0, List.of(MutationView.of(mutation))))));
    }

    private static byte[] encodeFrame(FrameHeader header, List<Message> messages) {
        var encoder = new PayloadEncoder(Site.WEST);
        messages.forEach(encoder::addMessage);
        var frame = new ByteWriter();
        encoder.finishFrame(header, COMPRESSOR, frame);
        return frame.toByteArray();
    }
}
