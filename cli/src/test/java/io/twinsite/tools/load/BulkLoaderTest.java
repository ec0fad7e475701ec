package io.twinsite.tools.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.tools.load.WriteOutcome.Status;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BulkLoaderTest {
    private static final String INPUT = """
            {"key": "first", "body": 1}
            {"key": "second", "body": 2}
            """;

    @Test
    void continuesAfterSupersededWriteAndNamesItsKey() throws IOException {
        LoadResult result = loadRecords(true, Status.SUPERSEDED, Status.WRITTEN);

        assertThat(result.error()).isNull();
        assertThat(result.loadedCount()).isEqualTo(1);
        assertThat(result.supersededCount()).isEqualTo(1);
        assertThat(result.supersededKeys()).containsExactly("first");
    }

    @Test
    void failsIfOutcomeStaysUnknown() throws IOException {
        LoadResult result = loadRecords(false, Status.AMBIGUOUS, Status.WRITTEN);

        assertThat(result.error()).contains("line 1", "key=first");
        assertThat(result.failedCount()).isEqualTo(1);
    }

    @Test
    void namesLastLineThatWasSentAfterFailedWrite() throws IOException {
        assertThat(loadRecords(true, Status.FAILED, Status.WRITTEN).error()).contains("line 1", "lines up to 2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"{'$schema': 1}", "{'': 1}", "{'a': {'b': 1, 'b': 2}}", "{'a': 1e99999999999}"})
    void sendsNoLineAfterAttributeThatNodesRefuse(String attributes) throws IOException {
        String input = "{'key': 'bad', 'body': 0, 'attributes': %s}\n"
                        .formatted(attributes)
                        .replace('\'', '"')
                + INPUT;

        LoadResult result = new BulkLoader(_ -> CompletableFuture.completedFuture(WriteOutcome.WRITTEN), true)
                .loadRecords(new RecordReader(new ByteArrayInputStream(input.getBytes(UTF_8)), null), _ -> {});

        assertThat(result.loadedCount()).isZero();
        assertThat(result.error()).startsWith("line 1: attribute");
    }

    @Test
    void stopsAtKeyThatMayBelongToTwoCollections() throws IOException {
        String input =
                IntStream.range(0, 5000).mapToObj("{\"id\":%d}\n"::formatted).collect(Collectors.joining())
                        + "{\"id\":7}\n{\"id\":7,\"collection\":\"trucks\"}\n";

        assertThat(loadInput(input, DocumentFields.ofKey("id"), false).error())
                .contains("line 5002", "--collection-field", "key=7");
        assertThat(loadInput(input, DocumentFields.ofKey("id"), true).repeatedCount())
                .isOne();
    }

    @Test
    void deletesOnlyWithOverwrite() throws IOException {
        String input = "{\"key\":\"a\",\"deleted\":true}\n{\"key\":\"b\",\"deleted\":false,\"body\":1}";

        LoadResult result = loadInput(input, null, true);

        assertThat(List.of(result.deletedCount(), result.loadedCount())).containsExactly(1L, 1L);
        assertThat(loadInput(input, null, false).error()).contains("line 1: a delete needs --overwrite");
    }

    private static LoadResult loadInput(String input, DocumentFields fields, boolean overwrite) throws IOException {
        return new BulkLoader(_ -> CompletableFuture.completedFuture(WriteOutcome.WRITTEN), overwrite)
                .loadRecords(new RecordReader(new ByteArrayInputStream(input.getBytes(UTF_8)), fields), _ -> {});
    }

    private static LoadResult loadRecords(boolean overwrite, Status... statuses) throws IOException {
        var remaining = new ArrayDeque<>(List.of(statuses));
        return new BulkLoader(
                        _ -> CompletableFuture.completedFuture(new WriteOutcome(remaining.remove(), "")), overwrite)
                .loadRecords(new RecordReader(new ByteArrayInputStream(INPUT.getBytes(UTF_8)), null), _ -> {});
    }
}
