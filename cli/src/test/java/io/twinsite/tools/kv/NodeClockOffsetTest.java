package io.twinsite.tools.kv;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class NodeClockOffsetTest {
    private static final long NODE_OFFSET_MILLIS = -5_000_000;

    private final NodeClockOffset offset = new NodeClockOffset();

    @Test
    void excludesDelaysOfClientThatHasBecomeSlow() {
        convertTimes(0, 1, 2, 3);

        ServerTimes times = convertTimes(1_000, 16_000, 17_000, 40_000);

        assertThat(NANOSECONDS.toMillis(times.arrivalNanos())).isBetween(15_990L, 16_000L);
        assertThat(NANOSECONDS.toMillis(times.completionNanos())).isBetween(17_000L, 17_010L);
        assertThat(NANOSECONDS.toMillis(times.errorNanos())).isLessThanOrEqualTo(10);
    }

    @Test
    void includesAllTimeAtNode() {
        convertTimes(0, 1, 2, 3);

        ServerTimes times = convertTimes(1_000, 1_001, 12_001, 12_002);

        assertThat(NANOSECONDS.toMillis(times.completionNanos() - times.arrivalNanos() - times.errorNanos()))
                .isEqualTo(11_000);
    }

    @Test
    void keepsBoundsOfClientThatWasNeverFast() {
        assertThat(convertTimes(1_000, 16_000, 17_000, 40_000))
                .isEqualTo(new ServerTimes(
                        MILLISECONDS.toNanos(1_000), MILLISECONDS.toNanos(40_000), MILLISECONDS.toNanos(38_000)));
    }

    @Test
    void forgetsBoundsThatSampleContradicts() {
        convertTimes(0, 1, 2, 3);

        ServerTimes times = convertTimes(9_000, 1_001, 1_002, 9_003);

        assertThat(times.arrivalNanos()).isEqualTo(MILLISECONDS.toNanos(9_000));
        assertThat(times.completionNanos()).isEqualTo(MILLISECONDS.toNanos(9_003));
    }

    /** All arguments are on the client's clock. */
    private ServerTimes convertTimes(long sendMillis, long arrivalMillis, long completionMillis, long receiveMillis) {
        return offset.convertTimes(
                MILLISECONDS.toNanos(sendMillis),
                MILLISECONDS.toNanos(arrivalMillis + NODE_OFFSET_MILLIS),
                MILLISECONDS.toNanos(completionMillis + NODE_OFFSET_MILLIS),
                MILLISECONDS.toNanos(receiveMillis));
    }
}
