package io.twinsite.protocol.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ApiJsonTest {
    static List<String> listAttributeValues() {
        return List.of(
                "[".repeat(1000) + "]".repeat(1000),
                "[1.10,-0,1e2147483648]",
                "9".repeat(1000),
                "{\"a\":1,\"a\":2}",
                "\"\\uD800\"",
                "{\"" + "n".repeat(50_000) + "\":1}",
                "{\"" + "ü".repeat(30_000) + "\":1}",
                "\"" + "🚚".repeat(15_000) + "\"",
                "\"a" + "🚚".repeat(15_000) + "\"",
                "{\"a" + "🚚".repeat(10_000) + "\":1}",
                "\"\\uD800a\\uDC00\\uD800\"",
                "null");
    }

    @Test
    void encodesWriteResultDirectlyLikeMapper() {
        var result = new WriteResult(new VersionJson(Long.MAX_VALUE, "west"), 7);

        assertThat(result.toJsonBytes()).isEqualTo(ApiJson.toBytes(result));
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("listAttributeValues")
    void passesAttributeThroughUnchanged(String value) {
        String attributes = "{\"route\":" + value + ",\"weight\":1}";

        var metadata = ApiJson.fromBytes(("{\"attributes\":" + attributes + "}").getBytes(UTF_8), MetadataJson.class);

        assertThat(ApiJson.toBytes(metadata.attributes())).asString(UTF_8).isEqualTo(attributes);
    }
}
