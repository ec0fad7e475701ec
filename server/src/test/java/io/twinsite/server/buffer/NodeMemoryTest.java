package io.twinsite.server.buffer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeMemoryTest {
    private static final long FLUSH_BYTES = 32 << 20;

    @ParameterizedTest
    @CsvSource({"4096, 2, 640", "8192, 4, 896", "16384, 8, 1024", "32768, 8, 2048"})
    void dividesHeapWithoutExceedingIt(long heapMebibytes, int shardCount, long expectedShardMebibytes) {
        var memory = new NodeMemory(heapMebibytes << 20, shardCount, FLUSH_BYTES, () -> 0);

        assertThat(memory.getShardBytes()).isEqualTo(expectedShardMebibytes << 20);
        assertThat(memory.getRoot().getLimitBytes()).isEqualTo(heapMebibytes << 20);
    }

    @ParameterizedTest
    @CsvSource({"256, 1", "1024, 16"})
    void keepsMinimumsOnSmallHeap(long heapMebibytes, int shardCount) {
        var memory = new NodeMemory(heapMebibytes << 20, shardCount, FLUSH_BYTES, () -> 0);

        assertThat(memory.getShardBytes()).isEqualTo(640 << 20);
        assertThat(memory.getRoot().getLimitBytes()).isGreaterThan(heapMebibytes << 20);
    }
}
