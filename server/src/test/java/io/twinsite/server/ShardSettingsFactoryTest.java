package io.twinsite.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.protocol.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShardSettingsFactoryTest {
    @Test
    void passesWholeBacklogBudgetOfNodeToShards(@TempDir Path directory) throws IOException {
        Path configFile = Files.writeString(directory.resolve("node.json"), """
                {"name": "east-1", "cluster_id": "c", "data_directory": "data", "credentials_file": "credentials.json",
                 "members": [{"name": "east-1", "host": "a", "kv_port": 1, "http_port": 2, "peer_port": 3, "rack": "r",
                              "initial": true}],
                 "shard_count": 4, "tuning": {"backlog_disk_budget": "100MiB"}}
                """);

        var settings = ShardSettingsFactory.createSettings(NodeConfig.read(configFile), 1L << 40, 1L << 30);

        assertThat(settings.store().backlogBudgetBytes()).isEqualTo(100 << 20);
    }
}
