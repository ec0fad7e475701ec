package io.twinsite.tools;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShareTest {
    @ParameterizedTest
    @CsvSource({"1, 1024", "24, 1024", "5, 3"})
    void sharesCoverEveryItemOnce(int shareCount, int itemCount) {
        int[] items = IntStream.range(0, shareCount)
                .flatMap(index -> new Share(index, shareCount).selectItems(itemCount))
                .sorted()
                .toArray();

        assertThat(items).isEqualTo(IntStream.range(0, itemCount).toArray());
    }
}
