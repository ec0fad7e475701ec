package io.twinsite.server.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Site;
import io.twinsite.shard.routing.LeaderDirectory;
import io.twinsite.shard.routing.MapEpochs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class MapEpochStoreTest {
    private static final MapEpochs EPOCHS = new MapEpochs(1_800_000_000_000_000L, 1_900_000_000_000_000L);

    private final LeaderDirectory restartedDirectory = new LeaderDirectory(Site.EAST, 1);

    @Test
    void restoresEpochsOfBothSites(@TempDir Path dataDirectory) {
        var directory = new LeaderDirectory(Site.EAST, 1);
        directory.restoreEpochs(EPOCHS);
        new MapEpochStore(directory, dataDirectory).storeChangedEpochs();

        var _ = new MapEpochStore(restartedDirectory, dataDirectory);

        assertThat(restartedDirectory.getEpochs()).isEqualTo(EPOCHS);
        assertThat(restartedDirectory.getRevision().epoch()).isEqualTo(EPOCHS.east());
    }

    @Test
    void startsWithDamagedFile(@TempDir Path dataDirectory) throws IOException {
        Files.writeString(dataDirectory.resolve("map-epochs.json"), "{");

        var _ = new MapEpochStore(restartedDirectory, dataDirectory);

        assertThat(restartedDirectory.getEpochs()).isEqualTo(MapEpochs.FIRST);
    }
}
