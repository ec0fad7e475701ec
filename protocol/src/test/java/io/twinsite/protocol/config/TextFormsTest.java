package io.twinsite.protocol.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TextFormsTest {
    @Test
    void parsesQuantitiesAndAddresses() {
        assertThat(Durations.parse("-90s")).isEqualTo(Duration.ofSeconds(-90));
        assertThat(Durations.format(Durations.parse("0.5ms"))).isEqualTo("500us");
        assertThat(ByteSize.parse("1.5GiB")).hasToString("1536MiB");
        assertThat(Bandwidth.parse("100Mbit").getBytesPerSecond()).isEqualTo(12_500_000);
        assertThat(Address.parse("[::1]:80")).isEqualTo(new Address("::1", 80)).hasToString("[::1]:80");
        assertThat(NodeName.parse("west-48")).isEqualTo(new NodeName("west", 48));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "40", "ms", "4 s", "1e3s", "5y", "6M", "999999999d"})
    void rejectsMalformedDuration(String text) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Durations.parse(text))
                .withMessageContaining("value=" + text);
    }

    @Test
    void parsesIndexListWithoutRepeats() {
        assertThat(IndexLists.parseIndexes("7,0-2,1", 8)).containsExactly(7, 0, 1, 2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "8", "2-1", "0-999999999", "-1", "a"})
    void rejectsMalformedIndexRange(String text) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> IndexLists.parseIndexes(text, 8))
                .withMessageContaining("[0, 7]: range=" + text);
    }
}
