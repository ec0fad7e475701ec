package io.twinsite.storage.keyvalue;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RocksDurabilityTest {
    private static final byte[] KEY = new KeySpace(0, KeySpace.PARTITION_STATE).getStartKey();
    private static final byte[] VALUE = {1, 2, 3};

    @Test
    void keepsCommitWhenUnsyncedLogWritesAreLost(@TempDir Path directory, @TempDir Path copyDirectory)
            throws IOException {
        var configuration = new RocksConfiguration(1 << 20);
        // RocksDB then buffers its log until a sync, so its files hold only what a power loss would leave.
        configuration.getDatabaseOptions().setManualWalFlush(true);

        try (var store = new RocksStore(directory, configuration)) {
            store.commitBatch(batch -> batch.putValue(KEY, VALUE));
            for (String name : directory.toFile().list()) {
                Files.copy(directory.resolve(name), copyDirectory.resolve(name));
            }
        }

        try (var recovered = new RocksStore(copyDirectory, new RocksConfiguration(1 << 20))) {
            assertThat(recovered.getValue(KEY)).isEqualTo(VALUE);
        }
    }
}
