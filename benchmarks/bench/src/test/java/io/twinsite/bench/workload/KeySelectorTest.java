package io.twinsite.bench.workload;

import static io.twinsite.model.Site.EAST;
import static io.twinsite.model.Site.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Site;
import io.twinsite.tools.Share;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeySelectorTest {
    private static final int WORKER_COUNT = 4;

    @ParameterizedTest
    @ValueSource(ints = {2_000, 20_000, 300_000})
    void writesFourPercentOfEachSecondsDocumentsAtBothSites(int rate) {
        Set<Integer> eastKeys = selectKeysOfThirdSecond(EAST, rate);
        Set<Integer> westKeys = selectKeysOfThirdSecond(WEST, rate);

        long sharedCount = eastKeys.stream().filter(westKeys::contains).count();

        assertThat((double) sharedCount / (eastKeys.size() + westKeys.size() - sharedCount))
                .isBetween(0.038, 0.042);
    }

    private static Set<Integer> selectKeysOfThirdSecond(Site site, int rate) {
        KeySpace keys = Workload.ofStandard(1_000_000, 1).keys();
        var selectedKeys = new HashSet<Integer>();
        for (int index = 0; index < WORKER_COUNT; index++) {
            var selector = new KeySelector(
                    keys, Mix.STANDARD, site, rate, new Share(index, WORKER_COUNT), new SplittableRandom(index));
            IntStream.generate(selector::selectWriteKey)
                    .skip(2L * rate / WORKER_COUNT)
                    .limit(rate / WORKER_COUNT)
                    .forEach(selectedKeys::add);
        }
        return selectedKeys;
    }
}
