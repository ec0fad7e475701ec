package io.twinsite.partition.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.partition.api.Change;
import io.twinsite.partition.api.ChangeCursor;
import io.twinsite.partition.testing.TestSite;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The feed retains 4,096 bytes, so ten changes always fit. */
class ChangeFeedRestartTest {
    private static final Key KEY = Key.of("pallet-7");
    private static final int RETAINED_COUNT = 10;

    private final TestSite east = new TestSite(Site.EAST);
    private final List<Change> history = new ArrayList<>();

    static IntStream listSeeds() {
        return IntStream.range(0, 20);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void retainsLastChangesAcrossRestartsOfFullFeed(int seed) {
        var random = new SplittableRandom(seed);
        for (int round = 0; round < 12; round++) {
            writeDocuments(random, RETAINED_COUNT + random.nextInt(40));
            east.flushEngines();
            writeDocuments(random, random.nextInt(3));
            east.restartReplicas();

            int sequence = history.size() - RETAINED_COUNT;
            assertThat(readChanges(sequence)).isEqualTo(history.subList(sequence, history.size()));
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void returnsNoWrongChangeAfterDamage(int seed) throws IOException {
        var random = new SplittableRandom(seed);
        for (int round = 0; round < 12; round++) {
            writeDocuments(random, 1 + random.nextInt(20));
            east.flushEngines();
            var disk = east.getEngine().getChangeDisk();
            switch (random.nextInt(3)) {
                case 0 -> disk.flipRandomBit(random);
                case 1 -> disk.failRandomSector(random);
                default -> disk.openSegmentFile(disk.listFiles().getLast()).truncateTo(random.nextInt(4096));
            }
            east.restartReplicas();

            for (int sequence = 0; sequence < history.size(); sequence++) {
                List<Change> changes = readChanges(sequence);
                if (!changes.getFirst().coalesced()) {
                    // A page ends before a damaged block, and the next iterations read from there on.
                    assertThat(changes).isEqualTo(history.subList(sequence, sequence + changes.size()));
                }
            }
        }
    }

    @Test
    void retainsReplacedVersionAcrossRestart() {
        var replaced = east.putDocument(KEY, "a").version();
        east.putDocument(KEY, "b");

        east.flushEngines();
        east.restartReplicas();

        assertThat(east.getQueries().isVersionRetained(KEY, replaced)).isTrue();
    }

    private void writeDocuments(SplittableRandom random, int count) {
        for (int index = 0; index < count; index++) {
            east.putDocument(Key.of("k".repeat(1 + random.nextInt(250))), "body");
            history.addAll(readChanges(history.size()));
        }
    }

    /** Returns the changes after {@code sequence}, with cursors that omit the feed's ID. */
    private List<Change> readChanges(int sequence) {
        return east.getQueries().readChanges(ChangeCursor.ofSequence(sequence), 1000).changes().stream()
                .map(change -> new Change(
                        change.cursor().withStreamId(0),
                        change.key(),
                        change.kind(),
                        change.version(),
                        change.cas(),
                        change.coalesced()))
                .toList();
    }
}
