package io.twinsite.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ShardCountsTest {
    @ParameterizedTest
    @CsvSource({"1, 4, 1024, 1", "4, 4, 1024, 2", "12, 8, 1024, 4", "128, 8, 1024, 8", "32, 1, 1024, 2", "32, 8, 4, 4"})
    void usesHalfOfCpusWithinHeapAndPartitionCount(int cpuCount, long heapGiB, int partitionCount, int expectedCount) {
        assertThat(ShardCounts.computeShardCount(cpuCount, heapGiB << 30, partitionCount))
                .isEqualTo(expectedCount);
    }
}
