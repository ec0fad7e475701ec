package io.twinsite.bench.demo;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DemoSizingTest {
    @ParameterizedTest
    @CsvSource({"1, 16, 100", "2, 32, 200", "6, 64, 600", "24, 1024, 2400", "128, 1024, 5000"})
    void scalesWithCpuCount(int cpuCount, int expectedPartitionCount, int expectedRate) {
        var sizing = new DemoSizing(cpuCount);

        assertThat(sizing.getPartitionCount()).isEqualTo(expectedPartitionCount);
        assertThat(sizing.getRate()).isEqualTo(expectedRate);
    }
}
