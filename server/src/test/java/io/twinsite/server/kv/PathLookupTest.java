package io.twinsite.server.kv;

import static io.twinsite.protocol.kv.KvFrame.NO_BYTES;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Content;
import io.twinsite.model.Document;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.partition.api.Response;
import io.twinsite.protocol.kv.KvFrame;
import io.twinsite.protocol.kv.KvOpcode;
import io.twinsite.protocol.kv.KvStatus;
import io.twinsite.protocol.kv.PathResult;
import io.twinsite.protocol.kv.PathSpec;
import java.util.List;
import org.junit.jupiter.api.Test;

final class PathLookupTest {
    @Test
    void reportsQueueOfDeletedDocument() {
        KvFrame response = readAttributeOfDeletedDocument("$queued_writes", 3);

        assertThat(response.partitionOrStatus()).isEqualTo(KvStatus.SUCCESS_DELETED);
        assertThat(PathResult.decodeResults(response.value()).getFirst().value())
                .asString(UTF_8)
                .isEqualTo("3");
    }

    @Test
    void reportsDeletedDocumentAsNotFoundOtherwise() {
        assertThat(List.of(
                        readAttributeOfDeletedDocument("$queued_writes", 0), readAttributeOfDeletedDocument("_vv", 3)))
                .allMatch(response -> response.partitionOrStatus() == KvStatus.NOT_FOUND);
    }

    private static KvFrame readAttributeOfDeletedDocument(String path, long queuedWriteCount) {
        var spec = new PathSpec(PathSpec.GET, PathSpec.FLAG_ATTRIBUTE, path, NO_BYTES);
        var tombstone = new Document(Key.of("key"), DocumentMetadata.ABSENT, Content.EMPTY);
        return new PathLookup(List.of(spec), false, false)
                .createResponse(
                        new ReplyFactory(KvOpcode.LOOKUP_IN, 1),
                        new Response.Found(tombstone, false, queuedWriteCount),
                        /* visibleCas= */ 1,
                        /* isJavaSdk= */ false);
    }
}
