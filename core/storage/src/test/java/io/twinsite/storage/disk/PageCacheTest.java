package io.twinsite.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PageCacheTest {
    private static final int FILE_BYTES = 1 << 20;

    @Test
    void evictsPagesOfSyncedFile(@TempDir Path directory) throws IOException {
        assumeThat(Files.getFileStore(directory).type()).isIn("ext4", "xfs");
        Path path = Files.write(
                directory.resolve("file"), new byte[FILE_BYTES], StandardOpenOption.CREATE, StandardOpenOption.SYNC);
        assertThat(isCached(path)).isTrue();

        PageCache.evictFile(path);

        assertThat(isCached(path)).isFalse();
    }

    private static boolean isCached(Path path) throws IOException {
        try (var arena = Arena.ofConfined();
                var channel = FileChannel.open(path)) {
            return channel.map(FileChannel.MapMode.READ_ONLY, 0, FILE_BYTES, arena)
                    .isLoaded();
        }
    }
}
