package io.twinsite.server.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinsite.protocol.config.Member;
import io.twinsite.protocol.config.NodeConfig;
import io.twinsite.protocol.config.NodeName;
import io.twinsite.protocol.config.Tuning;
import io.twinsite.protocol.http.MemberState;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemberRegistryTest {
    @Test
    void newNodeDialsEveryConfiguredNodeUntilItHasTheClusterTable(@TempDir Path directory) {
        MemberRegistry registry = createRegistry(directory);

        registry.mergeEntries(List.of(new MemberTable.Entry(createMember("east-5"), MemberState.ACTIVE, 0)));
        assertThat(registry.listSeedMembers()).containsExactly(createMember("east-4"));

        registry.mergeEntries(List.of(new MemberTable.Entry(createMember("east-1"), MemberState.REMOVED, 7)));
        assertThat(registry.listSeedMembers()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"east-3", "east-7"})
    void dialsNodeAtAddressInChangedConfigurationFile(String name, @TempDir Path directory) {
        MemberRegistry registry = createRegistry(directory);
        Member old = createMember(name);
        registry.mergeEntries(List.of(new MemberTable.Entry(old, MemberState.ACTIVE, 7)));
        var moved = new Member(old.name(), "new-host", 1, 2, 3, old.rack(), null, old.initial());

        NodeConfig config = createConfig(directory, "test", List.of(moved, createMember("east-6")));

        registry.reloadAddresses(config, _ -> false);
        assertThat(registry.getSiteEntries().get(old.name().number()).member()).isEqualTo(old);
        registry.reloadAddresses(config, moved::equals);

        assertThat(registry.getSiteEntries().get(old.name().number()).member().host())
                .isEqualTo("new-host");
    }

    @Test
    void dialsNodeAtCurrentAddressUntilItUsesConfiguredOne(@TempDir Path directory) {
        MemberRegistry registry = createRegistry(directory);
        Member configured = createMember("east-3");
        var current = new Member(configured.name(), "old-host", 4, 5, 6, configured.rack(), null, true);

        registry.adoptCurrentAddresses(configured, current);
        assertThat(registry.getSiteEntries().get(3).member()).isEqualTo(current);

        registry.reloadAddresses(
                createConfig(directory, "test", List.of(configured, createMember("east-6"))), _ -> true);
        assertThat(registry.getSiteEntries().get(3).member()).isEqualTo(configured);
    }

    @Test
    void ignoresMoveToAddressThatIsNotConfigured(@TempDir Path directory) {
        MemberRegistry registry = createRegistry(directory);
        Member configured = createMember("east-3");
        var replaced = new Member(configured.name(), "replaced-host", 4, 5, 6, configured.rack(), null, true);
        var staged = new Member(configured.name(), "replaced-host", 7, 8, 9, configured.rack(), null, true);

        registry.adoptCurrentAddresses(staged, replaced);

        assertThat(registry.getSiteEntries().get(3).member()).isEqualTo(configured);
    }

    @Test
    void ignoresConfigurationFileOfAnotherCluster(@TempDir Path directory) {
        MemberRegistry registry = createRegistry(directory);
        NodeConfig config = createConfig(directory, "other", List.of(createMember("east-6")));

        assertThatThrownBy(() -> registry.reloadAddresses(config, _ -> true)).hasMessageContaining("cluster_id=other");
    }

    private static MemberRegistry createRegistry(Path directory) {
        List<Member> members = Stream.of(
                        "east-1", "east-2", "east-3", "east-4", "east-5", "east-6", "west-1", "west-2", "west-3")
                .map(MemberRegistryTest::createMember)
                .toList();
        return new MemberRegistry(createConfig(directory, "test", members));
    }

    private static NodeConfig createConfig(Path directory, String clusterId, List<Member> members) {
        return new NodeConfig(
                NodeName.parse("east-6"),
                clusterId,
                /* bucket= */ null,
                directory,
                "localhost",
                16,
                1,
                null,
                null,
                members,
                directory,
                null,
                false,
                Tuning.DEFAULTS);
    }

    private static Member createMember(String text) {
        var name = NodeName.parse(text);
        return new Member(name, text, 1, 2, 3, "rack-" + name.number(), null, name.number() <= 3);
    }
}
