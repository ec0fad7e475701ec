package io.twinsite.tools.local;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.protocol.config.ByteSize;
import io.twinsite.protocol.config.Tuning;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeSizingTest {
    private static final ByteSize MEMORY = ByteSize.parse("24GiB");

    @Test
    void fitsSixNodesOnTwoCores() {
        var sizing = NodeSizing.compute(LocalSettings.DEFAULTS, 2, MEMORY);

        assertThat(sizing.shardCount()).isEqualTo(1);
        assertThat(6 * (sizing.heap().bytes() + sizing.tuning().cacheSize().bytes()))
                .isLessThan(MEMORY.bytes() / 2);
        assertThat(sizing.tuning().electionTimeout()).isGreaterThan(Tuning.DEFAULTS.electionTimeout());
    }

    @Test
    void fitsFewAvailableCpusOfLargeMachine() {
        var options = LocalClusterOptions.parse();
        options.setSizeIfAbsent(2, 32);
        var settings = options.overrideSettings(LocalSettings.DEFAULTS);

        var sizing = NodeSizing.compute(settings, 64, MEMORY);

        assertThat(settings.partitions()).isEqualTo(32);
        assertThat(sizing.shardCount()).isEqualTo(1);
        assertThat(sizing.tuning().electionTimeout()).isGreaterThan(Tuning.DEFAULTS.electionTimeout());
    }

    @Test
    void prefersExplicitOptions() {
        var options = LocalClusterOptions.parse("--shards=3", "--heap=5GiB", "--set=election_timeout=700ms");
        options.setSizeIfAbsent(2, 32);

        var sizing = NodeSizing.compute(options.overrideSettings(LocalSettings.DEFAULTS), 2, MEMORY);

        assertThat(sizing.shardCount()).isEqualTo(3);
        assertThat(sizing.heap()).hasToString("5GiB");
        assertThat(sizing.tuning().electionTimeout()).isEqualTo(Duration.ofMillis(700));
    }

    @ParameterizedTest
    @CsvSource({
        "--shards=2, 12, false",
        "--node-cpus=0-11, 12, true",
        "--node-cpus=0-7, 8, false",
        "--node-cpus=0-11 --set=pin_shards=false, 12, false"
    })
    void pinsShardsOnlyIfEachNodeHasItsOwnCpus(String arguments, int cpuCount, boolean expected) {
        var settings = LocalClusterOptions.parse(arguments.split(" ", -1)).overrideSettings(LocalSettings.DEFAULTS);

        assertThat(NodeSizing.compute(settings, cpuCount, MEMORY).tuning().pinShards())
                .isEqualTo(expected);
    }

    @Test
    void splitsCpusOnlyWhenTheyDivideEvenly() {
        assertThat(CpuList.parse("0-7,12-15").selectShare(4, 6)).hasToString("12,13");
        assertThat(CpuList.parse("0-1").selectShare(4, 6)).hasToString("0,1");
    }
}
