package io.twinsite.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.storage.memory.MemoryDisk;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class SegmentPrefetchTest {
    private static final int END_SECTOR = 1_000;

    private final SegmentPrefetch prefetch;

    SegmentPrefetchTest() throws IOException {
        prefetch = new SegmentPrefetch(new MemoryDisk().openFile("segment"));
    }

    @Test
    void loadsAgainAfterEvictionUntilEvictionLimit() {
        assertThat(prefetch.startIfMissing(0, END_SECTOR)).isTrue();
        assertThat(prefetch.startIfMissing(END_SECTOR - 1, END_SECTOR)).isFalse();
        for (int count = 0; count < SegmentPrefetch.MAX_EVICTION_COUNT; count++) {
            prefetch.evictPages();
            assertThat(prefetch.startIfMissing(0, END_SECTOR)).isTrue();
        }

        prefetch.evictPages();

        assertThat(prefetch.startIfMissing(0, END_SECTOR)).isFalse();
    }

    @Test
    void keepsPagesThatRecoveryRead() {
        prefetch.markCachedThrough(END_SECTOR);

        prefetch.evictPages();

        assertThat(prefetch.startIfMissing(0, END_SECTOR)).isFalse();
    }
}
