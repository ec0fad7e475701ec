package io.twinsite.server.peer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;

import com.code_intelligence.jazzer.api.FuzzedDataProvider;
import com.code_intelligence.jazzer.junit.FuzzTest;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.twinsite.model.ClusterVersion;
import io.twinsite.model.MalformedDataException;
import io.twinsite.model.Site;
import io.twinsite.shard.peer.NodeId;
import java.util.Arrays;

class PeerFuzzTest {
    private static final int MAX_PAYLOAD_BYTES = 1024;
    private static final PeerIdentity IDENTITY = new PeerIdentity(
            new NodeId(Site.EAST, 1), "", 1, ClusterVersion.createLatest(), "secret".getBytes(UTF_8), null, null);

    @FuzzTest
    void authenticatesNoPeerWithoutTheSecret(FuzzedDataProvider data) {
        int chunkBytes = data.consumeInt(1, MAX_PAYLOAD_BYTES);
        ByteBuf input = Unpooled.wrappedBuffer(data.consumeRemainingAsBytes());
        if (!input.isReadable(Preamble.SIZE_BYTES)) {
            return;
        }
        var handshake = new PeerHandshake(IDENTITY, 0, null, _ -> {});
        var decoder = new FrameDecoder(
                MAX_PAYLOAD_BYTES,
                (_, buffer, length) -> assertNull(handshake.receiveMessage(Arrays.copyOf(buffer, length))));
        try {
            Preamble.decodeChannelIndex(input);
            while (input.isReadable()) {
                decoder.decodeFrames(input.readSlice(Math.min(chunkBytes, input.readableBytes())));
            }
        } catch (MalformedDataException refusal) {
            assertNotNull(refusal.getMessage());
        }
    }
}
