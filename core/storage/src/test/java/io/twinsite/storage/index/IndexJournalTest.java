package io.twinsite.storage.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.storage.ScanOrder;
import io.twinsite.storage.keyvalue.FrozenChanges;
import io.twinsite.storage.memory.MemoryKeyValueStore;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class IndexJournalTest {
    private static final int KEY_COUNT = 20_000;

    private final MemoryKeyValueStore store = new MemoryKeyValueStore();
    private final SplittableRandom random = new SplittableRandom(1);
    private final IndexSlice[] slices =
            Stream.generate(IndexSlice::new).limit(IndexSlice.COUNT).toArray(IndexSlice[]::new);
    private IndexJournal journal = new IndexJournal(0);

    @Test
    void recoversEveryFlushFromSpaceProportionalToIndex() {
        for (int restartIndex = 0; restartIndex < 60; restartIndex++) {
            if (restartIndex == 30) {
                removeAllEntries();
                journal.clear();
            }
            random.ints(5, 0, 3000).forEach(this::flushChanges);
            List<IndexEntry> expected = removeAllEntries();

            recoverJournal();

            assertThat(removeAllEntries()).isEqualTo(expected);
            assertThat(store.getDiskBytes()).isLessThan(2L * KEY_COUNT * IndexEntry.BYTES);
            recoverJournal();
        }
    }

    private void recoverJournal() {
        journal = new IndexJournal(0);
        journal.recoverSlices(store, slices);
    }

    private void flushChanges(int changeCount) {
        random.ints(changeCount, 0, KEY_COUNT).forEach(keyIndex -> {
            long location = random.nextInt(5);
            var change = new IndexChange().setEntry(ScanOrder.END / KEY_COUNT * keyIndex, keyIndex, location, location);
            slices[IndexSlice.getSliceIndex(change.position)].applyChange(change);
            journal.appendChange(change, slices);
        });
        var flush = new ArrayList<FrozenChanges>();
        journal.freezeChanges(flush);
        store.commitBatch(
                batch -> flush.forEach(changes -> changes.batchWriter().accept(batch)));
    }

    private List<IndexEntry> removeAllEntries() {
        var entries = new ArrayList<IndexEntry>();
        for (IndexSlice slice : slices) {
            slice.forEachEntry(entries::add);
            slice.clear();
        }
        return entries;
    }
}
