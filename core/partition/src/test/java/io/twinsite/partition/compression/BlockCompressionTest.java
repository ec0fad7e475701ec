package io.twinsite.partition.compression;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinsite.model.BodyDecompressor;
import io.twinsite.model.ContentView;
import io.twinsite.model.Limits;
import io.twinsite.model.MalformedDataException;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlockCompressionTest {
    private final BodyCompressor compressor = new BodyCompressor();
    private final Random random = new Random(1);

    @AfterEach
    void closeCompressor() {
        compressor.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {(128 << 10) + 1, 192 << 10, 200_000, Limits.MAX_BODY_BYTES})
    void restoresCompressedBody(int bodyBytes) {
        byte[] body = createJson(bodyBytes);

        byte[] compressed = new BlockCompression(compressor, body).compressBody();

        assertThat(compressed).hasSizeLessThan(bodyBytes / 2);
        assertThat(decompressBody(compressed)).isEqualTo(body);
    }

    @Test
    void padsBodyToMaximumRatio() {
        var body = new byte[1_000_001];

        byte[] compressed = new BlockCompression(compressor, body).compressBody();

        assertThat(BodyDecompressor.getMaxRawBytes(BodyDecompressor.BLOCK_ENCODING, compressed.length))
                .isBetween(body.length, body.length + BodyDecompressor.MAX_BLOCK_RATIO);
        assertThat(decompressBody(compressed)).isEqualTo(body);
    }

    @Test
    void refusesBodyBeyondMaximumRatio() {
        byte[] unpadded = Arrays.copyOf(new BlockCompression(compressor, new byte[1 << 20]).compressBody(), 1000);

        assertThatThrownBy(() -> decompressBody(unpadded))
                .isInstanceOf(MalformedDataException.class)
                .hasMessageContaining("body_bytes=1048576, limit=4000");
    }

    @Test
    void stopsAfterFirstBlockOfIncompressibleBody() {
        var body = new byte[1 << 20];
        random.nextBytes(body);
        var compression = new BlockCompression(compressor, body);

        assertThat(compression.compressBlock()).isTrue();
        assertThat(compression.finishBody()).isNull();
    }

    @Test
    void leavesBodyRawIfOnlyItsStartIsCompressible() {
        var body = new byte[2 << 20];
        random.nextBytes(body);
        Arrays.fill(body, 0, 100_000, (byte) 0);

        assertThat(new BlockCompression(compressor, body).compressBody()).isNull();
    }

    private byte[] decompressBody(byte[] compressed) {
        var content = new ContentView().wrapBody(0, BodyDecompressor.BLOCK_ENCODING, compressed, 0, compressed.length);
        compressor.decompressBlocks(content);
        return content.getBodyBuffer();
    }

    private byte[] createJson(int sizeBytes) {
        var json = new StringBuilder();
        while (json.length() < sizeBytes) {
            json.append("{\"sku\":").append(random.nextInt()).append(",\"state\":\"in_transit\"},");
        }
        return Arrays.copyOf(json.toString().getBytes(UTF_8), sizeBytes);
    }
}
