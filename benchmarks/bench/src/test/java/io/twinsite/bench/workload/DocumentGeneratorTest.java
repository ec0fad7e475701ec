package io.twinsite.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import io.twinsite.bench.history.Operation;
import io.twinsite.model.Key;
import io.twinsite.protocol.http.ApiJson;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DocumentGeneratorTest {
    private static final Key KEY = Key.of("pallet-7");

    @ParameterizedTest
    @ValueSource(ints = {100, 101, 102, 103, 1_000, 1 << 20})
    void generatesJsonOfExactSize(int sizeBytes) throws IOException {
        byte[] body = generateBodies(new BodySize(sizeBytes, false), 1).getFirst();

        assertThat(body).hasSize(sizeBytes);
        assertThat(ApiJson.MAPPER.readTree(body).path("events").isArray()).isTrue();
        assertThat(BodyStamp.readBodyId(KEY, body)).isEqualTo(1);
    }

    @Test
    void detectsAnyChangedByteAndAnotherKey() {
        byte[] body = generateBodies(BodySize.STANDARD, 1).getFirst();

        assertThat(BodyStamp.readBodyId(Key.of("pallet-8"), body)).isEqualTo(Operation.CORRUPT_BODY);
        for (int offset = 0; offset < body.length; offset++) {
            byte[] damaged = body.clone();
            damaged[offset]++;
            assertThat(BodyStamp.readBodyId(KEY, damaged))
                    .as("offset=%d", offset)
                    .isEqualTo(Operation.CORRUPT_BODY);
        }
    }

    @Test
    void compressesLikeRealDocumentsHoweverLargeTheBatch() {
        List<byte[]> bodies = generateBodies(BodySize.STANDARD, 6_400);

        assertThat(bodies.stream().mapToInt(body -> body.length).average().orElseThrow())
                .isBetween(970.0, 1_030.0);
        assertThat(computeCompressionRatio(bodies, 1)).isBetween(1.8, 2.6);
        assertThat(computeCompressionRatio(bodies, 64)).isBetween(3.5, 4.5);
        assertThat(computeCompressionRatio(bodies, bodies.size())).isLessThan(4.5);
    }

    private static List<byte[]> generateBodies(BodySize size, int count) {
        var generator = new DocumentGenerator(size, new SplittableRandom(1));
        return IntStream.rangeClosed(1, count)
                .mapToObj(id -> generator.generateBody(KEY, id))
                .toList();
    }

    private static double computeCompressionRatio(List<byte[]> bodies, int batchSize) {
        double rawBytes = 0;
        double compressedBytes = 0;
        for (int start = 0; start < bodies.size(); start += batchSize) {
            var batch = new ByteArrayOutputStream();
            bodies.subList(start, start + batchSize).forEach(batch::writeBytes);
            rawBytes += batch.size();
            compressedBytes += Zstd.compress(batch.toByteArray(), 1).length;
        }
        return rawBytes / compressedBytes;
    }
}
