package io.twinsite.server.kv;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinsite.protocol.http.ApiJson;
import io.twinsite.protocol.kv.KvOpcode;
import io.twinsite.protocol.kv.KvStatus;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplyFactoryTest {
    @ParameterizedTest
    @ValueSource(strings = {"", "limit=4096", "key=\"a\\b\"}}", "key=\n\t\u0001", "key=größe-📦"})
    void encodesErrorMessageAsJson(String message) {
        var frame = new ReplyFactory(KvOpcode.UPSERT, 1).createError(KvStatus.INVALID, message);

        var json = ApiJson.fromBytes(frame.value(), JsonNode.class);

        assertThat(json.at("/error/context").textValue()).isEqualTo(message);
    }
}
