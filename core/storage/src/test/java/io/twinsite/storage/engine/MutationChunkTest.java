package io.twinsite.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Content;
import io.twinsite.model.Key;
import io.twinsite.model.Mutation;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import java.util.List;
import org.junit.jupiter.api.Test;

class MutationChunkTest {
    @Test
    void keepsOnlyEncodingOfLargeBodyOnceFlushHasCopiedIt() {
        var content = Content.ofRaw(0, new byte[1 << 20]);
        var mutation =
                new Mutation(7, Mutation.Kind.PUT, Key.of("manifest"), Version.NONE, VersionVector.EMPTY, content, 0);
        var chunk = MutationChunk.of(List.of(mutation));
        assertThat(chunk.getMutations()).singleElement().isSameAs(mutation);

        byte[] encoding = chunk.toByteArray();

        assertThat(chunk.toByteArray()).isSameAs(encoding);
        assertThat(chunk.getMutations()).singleElement().isEqualTo(mutation).isNotSameAs(mutation);
        assertThat(chunk.getEntryBytes(7)).isEqualTo(mutation.getSizeBytes());
    }
}
