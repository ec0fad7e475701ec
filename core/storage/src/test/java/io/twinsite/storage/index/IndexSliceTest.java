package io.twinsite.storage.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.storage.segment.Location;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IndexSliceTest {
    private static final long LAST_POSITION = 0xFFFF_FFFFL;
    private static final int POSITION_COUNT = 500;

    /** A spacing of 1 puts every entry in the overflow slots. */
    @ParameterizedTest(name = "positionSpacing={0}")
    @ValueSource(longs = {1, 20_000, 130_000})
    void matchesHashMapWhileGrowingAndShrinking(long positionSpacing) {
        var random = new SplittableRandom(positionSpacing);
        var slice = new IndexSlice();
        var expected = new HashMap<List<Long>, IndexEntry>();

        for (double removalProbability : new double[] {0.1, 0.99, 0.5, 1, 0}) {
            for (int operationIndex = 1; operationIndex <= 10_000; operationIndex++) {
                long location = random.nextDouble() < removalProbability ? Location.NONE : operationIndex;
                long position = LAST_POSITION - random.nextInt(POSITION_COUNT) * positionSpacing;
                var entry = new IndexEntry(position, random.nextInt(3), location, location, false);
                var key = List.of(position, entry.fingerprint());
                assertThat(slice.findEntry(position, entry.fingerprint())).isEqualTo(expected.get(key));
                int slot = slice.findSlot(position, entry.fingerprint());
                IndexEntry previous = location == Location.NONE ? expected.remove(key) : expected.put(key, entry);
                var stored = new IndexChange();
                assertThat(slice.tryReadSlot(slot, position, stored) ? stored.contentLocation : Location.NONE)
                        .isEqualTo(previous == null ? Location.NONE : previous.contentLocation());
                slice.applyChange(slot, new IndexChange().setEntry(position, entry.fingerprint(), location, location));
            }

            var entries = new ArrayList<IndexEntry>();
            slice.collectEntries(0, Integer.MAX_VALUE, entries);
            assertThat(entries)
                    .hasSize(slice.getEntryCount())
                    .map(IndexEntry::position)
                    .isSorted();
            assertThat(Set.copyOf(entries)).isEqualTo(Set.copyOf(expected.values()));
        }
        slice.clear();
    }
}
