package io.twinsite.storage.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileVolumeTest {
    private static final long RESERVE_BYTES = 8 << 20;

    @Test
    void allocatesSparseCopyOfReserve(@TempDir Path directory) throws IOException {
        Path reserveFile = directory.resolve("reserve");
        try (var file = new RandomAccessFile(reserveFile.toFile(), "rw")) {
            file.setLength(RESERVE_BYTES);
        }

        var volume = FileVolume.openReserve(reserveFile);

        assertThat(volume.getPreallocatedBytes()).isEqualTo(RESERVE_BYTES);
        assertThat(readAllocatedBytes(reserveFile)).isGreaterThanOrEqualTo(RESERVE_BYTES);
    }

    private static long readAllocatedBytes(Path file) throws IOException {
        Process process = new ProcessBuilder("du", "--block-size=1", file.toString()).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        return Long.parseLong(output.substring(0, output.indexOf('\t')));
    }
}
