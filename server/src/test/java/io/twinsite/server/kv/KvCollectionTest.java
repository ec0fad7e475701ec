package io.twinsite.server.kv;

import static io.twinsite.protocol.kv.KvFrame.NO_BYTES;
import static io.twinsite.server.kv.EmbeddedClient.assertError;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.ByteWriter;
import io.twinsite.model.CollectionName;
import io.twinsite.model.Key;
import io.twinsite.partition.api.Request;
import io.twinsite.protocol.config.Role;
import io.twinsite.protocol.http.CollectionList;
import io.twinsite.protocol.kv.KvFeature;
import io.twinsite.protocol.kv.KvFrame;
import io.twinsite.protocol.kv.KvOpcode;
import io.twinsite.protocol.kv.KvStatus;
import io.twinsite.server.collection.CollectionManifest;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class KvCollectionTest {
    private static final CollectionName PALLETS = CollectionName.parse("fleet.pallets");
    private static final CollectionManifest MANIFEST =
            CollectionManifest.EMPTY.withEntries(CollectionList.ofCollection(PALLETS));

    private final FakeBackend backend = new FakeBackend();
    private final EmbeddedClient client = new EmbeddedClient(backend, KvLimits.createDefaultBudget())
            .performHandshake(Role.APPLICATION, KvFeature.COLLECTIONS);

    @ParameterizedTest
    @ValueSource(ints = {KvOpcode.GET, KvOpcode.UPSERT})
    void addressesCollectionByIdThatItLookedUp(int opcode) {
        backend.siteManifest = MANIFEST;
        int id = ByteBuffer.wrap(lookUpId("fleet.pallets").extras()).getInt(Long.BYTES);

        client.sendFrame(createRequest(opcode, encodeKey(id)));
        client.sendFrame(createRequest(opcode, encodeKey(0)));

        assertThat(client.receiveFrames()).isEmpty();
        assertThat(backend.requests).map(Request::key).containsExactly(Key.of(PALLETS, "key"), Key.of("key"));
    }

    @Test
    void learnsCollectionWhoseIdAnotherNodeIssued() {
        backend.siteManifest = MANIFEST;
        KvFrame request = createRequest(KvOpcode.UPSERT, encodeKey(MANIFEST.findId(PALLETS)));

        assertError(client.callServer(request), KvStatus.UNKNOWN_COLLECTION, "collection_id=");
        client.sendFrame(request);

        assertThat(client.receiveFrames()).isEmpty();
        assertThat(backend.requests).map(Request::key).containsExactly(Key.of(PALLETS, "key"));
    }

    @ParameterizedTest
    @CsvSource({
        "fleet.other, 0x88",
        ".other, 0x88",
        "other.pallets, 0x8c",
        "_system._manifest, 0x8c",
        "a.b.c, 0x04",
        "., 0"
    })
    void answersLookupOfPath(String path, int expectedStatus) {
        backend.siteManifest = MANIFEST;

        assertThat(lookUpId(path).partitionOrStatus()).isEqualTo(expectedStatus);
    }

    @ParameterizedTest
    @CsvSource({"'', 0x04", "00, 0x04", "80, 0x04", "80808080800161, 0x04", "808080801061, 0x88"})
    void refusesKeyWithInvalidId(String keyHex, int expectedStatus) {
        KvFrame response =
                client.callServer(createRequest(KvOpcode.UPSERT, HexFormat.of().parseHex(keyHex)));

        assertThat(response.partitionOrStatus()).isEqualTo(expectedStatus);
        assertThat(backend.requests).isEmpty();
    }

    private KvFrame lookUpId(String path) {
        return client.callServer(KvOpcode.GET_COLLECTION_ID, "", path.getBytes(UTF_8));
    }

    private static KvFrame createRequest(int opcode, byte[] key) {
        return KvFrame.createRequest(opcode, 0, 99, 0, opcode == KvOpcode.GET ? NO_BYTES : new byte[8], key, NO_BYTES);
    }

    private static byte[] encodeKey(int collectionId) {
        var writer = new ByteWriter();
        writer.writeVarLong(collectionId);
        writer.writeRaw("key".getBytes(UTF_8), 0, 3);
        return writer.toByteArray();
    }
}
