package io.twinsite.partition.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Limits;
import io.twinsite.model.Site;
import io.twinsite.partition.Partition;
import io.twinsite.partition.testing.TestSite;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The engine has no room for the other site's messages, because {@code PENDING_BYTES} precede them. */
class InboundFloorTest {
    private static final long PENDING_BYTES = 80 << 20;
    private static final int MESSAGE_BYTES = 256 << 10;

    private final TestSite east = new TestSite(Site.EAST);
    private final Partition partition = east.getPartition();

    @Test
    void admitsOneMebibytePerSecond() {
        long admittedBytes = 0;
        for (int step = 0; step < 1000; step++) {
            east.advanceClocks(Duration.ofMillis(10));
            if (partition.hasStorageRoomFor(PENDING_BYTES, MESSAGE_BYTES)) {
                partition.recordInboundCost(MESSAGE_BYTES);
                admittedBytes += MESSAGE_BYTES;
            }
        }

        assertThat(admittedBytes).isBetween(9L << 20, 13L << 20);
    }

    @Test
    void admitsNoMessageThatWouldTakeRoomOfClients() {
        east.advanceClocks(Duration.ofMinutes(1));

        assertThat(partition.hasStorageRoomFor(PENDING_BYTES, Limits.MAX_BODY_BYTES))
                .isFalse();
    }
}
