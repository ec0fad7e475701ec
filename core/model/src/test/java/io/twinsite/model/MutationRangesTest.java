package io.twinsite.model;

import static io.twinsite.model.Mutation.Kind.DELETE;
import static io.twinsite.model.Mutation.Kind.ELIDED;
import static io.twinsite.model.Mutation.Kind.PURGE;
import static io.twinsite.model.Mutation.Kind.PUT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class MutationRangesTest {
    @Test
    void omitsOnlyBodiesThatLaterWriteReplaces() {
        var range = List.of(
                createMutation(PUT, "a"),
                createMutation(PUT, "b"),
                createMutation(DELETE, "a"),
                createMutation(PUT, "a"));

        var result = MutationRanges.omitReplacedBodies(range, ELIDED);

        assertThat(result).extracting(Mutation::kind).containsExactly(ELIDED, PUT, DELETE, PUT);
        assertThat(result.getFirst().content()).isEqualTo(Content.EMPTY);
    }

    @Test
    void keepsBodyThatPurgeMarkerSeparatesFromItsSuccessor() {
        var range = List.of(createMutation(PUT, "a"), createMutation(PURGE, "a"), createMutation(PUT, "a"));

        assertThat(MutationRanges.omitReplacedBodies(range, ELIDED)).isEqualTo(range);
    }

    @Test
    void endsRangeAtLastSequenceOrEntryLimit() {
        MutationRanges.LogReader log = (_, _) -> List.of(createMutation(PUT, "a"));

        assertThat(readRange(log, 7)).hasSize(3);
        assertThat(readRange(log, Long.MAX_VALUE)).hasSize(MutationRanges.MAX_ENTRY_COUNT);
    }

    private static List<Mutation> readRange(MutationRanges.LogReader log, long lastSequence) {
        var reader = new RangeReader(log, 5);
        while (!reader.isComplete(lastSequence)) {
            reader.readPage(MutationRanges.PAGE_BYTES);
        }
        return reader.getMutations();
    }

    private static Mutation createMutation(Mutation.Kind kind, String key) {
        return new Mutation(1, kind, Key.of(key), Version.NONE, VersionVector.EMPTY, Content.ofRaw(0, new byte[1]), 0);
    }
}
