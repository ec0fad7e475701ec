package io.twinsite.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ShardIdTest {
    @Test
    void overlapsExactlyTheOwnersOfItsPartitions() {
        for (int count = 1; count <= 16; count++) {
            for (int index = 0; index < count; index++) {
                var shard = new ShardId(index, count);
                IntStream.rangeClosed(1, 16)
                        .forEach(otherCount -> assertThat(shard.listOverlappingIndexes(otherCount))
                                .containsOnly(IntStream.range(0, 256)
                                        .filter(shard::ownsPartition)
                                        .map(partition -> partition % otherCount)
                                        .distinct()
                                        .toArray()));
            }
        }
    }
}
