package io.twinsite.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Attributes;
import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.Content;
import io.twinsite.model.Document;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import io.twinsite.partition.api.AttributeEdit;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Expiry;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Update;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class RpcCodecTest {
    private static final Key KEY = new Key(new byte[] {0, (byte) 0xFF});
    private static final Version VERSION = new Version(Long.MAX_VALUE, Site.WEST);
    private static final VersionVector VECTOR = new VersionVector(7, Long.MAX_VALUE);

    @Test
    void preservesEveryKindOfRequest() {
        assertRoundTrip(
                Request.class,
                List.of(
                        new Request.Get(KEY, true),
                        new Request.Write(
                                KEY, new Update.Put(-1, new byte[] {-1, 0}), Condition.ofCas(Long.MIN_VALUE), true),
                        new Request.Write(
                                KEY,
                                new Update.Put(0, new byte[0]),
                                Condition.ABSENT,
                                false,
                                Expiry.ofDuration(5000),
                                true),
                        new Request.Write(KEY, new Update.Delete(), Condition.EXISTS),
                        new Request.Write(
                                KEY,
                                new Update.Edit(List.of(AttributeEdit.ofUpsert("_import.at", "1")), null, true),
                                Condition.NONE),
                        new Request.Lock(KEY, 30_000),
                        new Request.Lock(KEY, 30_000, Condition.ofCas(7)),
                        new Request.Unlock(KEY, -2)));
    }

    @Test
    void preservesEveryKindOfResponse() {
        var attributes = Attributes.fromMap(new TreeMap<>(Map.of("_import", "{}")));
        var document = new Document(
                KEY,
                new DocumentMetadata(VERSION, VECTOR, false, Long.MAX_VALUE, 3, attributes),
                Content.ofRaw(2, new byte[] {1}));

        assertRoundTrip(
                Response.class,
                List.of(
                        new Response.Found(document, true, 3),
                        new Response.Written(VERSION, 5, VECTOR),
                        new Response.Queued(),
                        new Response.LockGranted(-2, document),
                        new Response.Unlocked(),
                        new Response.Failure(ErrorCode.LOCKED, "locked", 1)));
    }

    private static <T> void assertRoundTrip(Class<T> type, List<T> values) {
        for (T value : values) {
            assertThat(RpcCodec.decodeValue(RpcCodec.encodeValue(value), 0, type))
                    .usingRecursiveComparison()
                    .withStrictTypeChecking()
                    .isEqualTo(value);
            assertThat(copyThroughForwardedFrame(value))
                    .usingRecursiveComparison()
                    .withStrictTypeChecking()
                    .isEqualTo(value);
        }
    }

    private static Object copyThroughForwardedFrame(Object value) {
        var writer = new ByteWriter();
        if (value instanceof Request request) {
            ForwardedFrames.writeRequest(writer, request);
            return ForwardedFrames.readRequest(new ByteReader(writer.toByteArray()));
        }
        ForwardedFrames.writeResponse(writer, (Response) value);
        return ForwardedFrames.readResponse(new ByteReader(writer.toByteArray()));
    }
}
