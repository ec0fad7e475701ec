package io.twinsite.storage.keyvalue;

import static io.twinsite.storage.disk.ParityStripe.ROW_BYTES;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProtectedFileTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final byte[] content = new byte[9_000_001];
    private Path path;
    private ProtectedFile file;

    @BeforeEach
    void appendInUnalignedSteps(@TempDir Path directory) throws IOException {
        path = directory.resolve("000001.sst");
        file = new ProtectedFile(path);
        random.nextBytes(content);
        for (int offset = 0; offset < content.length; ) {
            int endOffset = Math.min(content.length, offset + 1 + random.nextInt(random.nextBoolean() ? 600 : 3 << 20));
            Files.write(path, Arrays.copyOfRange(content, offset, endOffset), CREATE, APPEND);
            file.extendParity();
            offset = endOffset;
        }
    }

    @Test
    void restoresBurstsOf63KibibytesWithLessThanThreePercentOfSpace() throws IOException {
        for (int burstCount = 0; burstCount < 20; burstCount++) {
            RocksFiles.zeroBytes(path, random.nextInt(content.length), 63 << 10);

            file.repairFile();

            assertContent(content);
        }
        assertThat(file.hasCompleteParity()).isTrue();
        assertThat(Files.size(file.getParityFile())).isLessThan(content.length * 3L / 100);
    }

    @Test
    void leavesTwoDamagedSectorsOfOneColumnUnchanged() throws IOException {
        RocksFiles.overwriteBytes(path, 100);
        RocksFiles.overwriteBytes(path, ROW_BYTES + 200);
        byte[] damagedContent = Files.readAllBytes(path);

        file.repairFile();

        assertContent(damagedContent);
    }

    @Test
    void ignoresDamagedParityUntilItIsRenewed() throws IOException {
        RocksFiles.overwriteBytes(file.getParityFile(), 100);
        file.repairFile();
        assertContent(content);

        file.renewParity();
        RocksFiles.zeroBytes(path, 0, ROW_BYTES);
        file.repairFile();

        assertContent(content);
    }

    @Test
    void restoresLastSectorThatWasDamagedBeforeAnAppend() throws IOException {
        RocksFiles.overwriteBytes(path, content.length - 2);
        Files.write(path, new byte[10], APPEND);
        file.extendParity();

        file.repairFile();

        assertContent(Arrays.copyOf(content, content.length + 10));
    }

    @Test
    void doesNotReviveTailThatWasRemovedBeforeRenewal() throws IOException {
        byte[] prefix = Arrays.copyOf(content, content.length - 1000);
        Files.write(path, prefix);
        file.renewParity();

        file.repairFile();

        assertContent(prefix);
    }

    private void assertContent(byte[] expected) throws IOException {
        assertThat(Arrays.mismatch(Files.readAllBytes(path), expected)).isEqualTo(-1);
    }
}
