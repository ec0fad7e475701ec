package io.twinsite.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PageRecencyTest {
    private static final long LOCATION = Location.encodeLocation(1, 300_000, 500);

    @Test
    void showsRequestsButNotScansToPageReclaim(@TempDir Path directory) throws IOException {
        Path file = Files.write(directory.resolve("000001.segment"), new byte[1 << 20])
                .toRealPath();
        try (var segments = new SegmentTable(directory)) {
            var prefetcher = new Prefetcher(segments, Runnable::run);

            assertThat(prefetcher.areResident(LOCATION, LOCATION)).isTrue();
            assertThat(sumReferencedKibibytes(file)).isZero();

            assertThat(prefetcher.prefetchRecords(LOCATION, LOCATION, () -> {})).isFalse();
            assertThat(sumReferencedKibibytes(file)).isPositive();
        }
    }

    /** Omits mappings with the flag {@code rr}, for {@code MADV_RANDOM}, whose accesses page reclaim ignores. */
    private static long sumReferencedKibibytes(Path file) throws IOException {
        return Pattern.compile(Pattern.quote(file.toString()) + "\n(?s:.*?)Referenced: +(\\d+) kB(?s:.*?)VmFlags:(.*)")
                .matcher(Files.readString(Path.of("/proc/self/smaps")))
                .results()
                .filter(mapping -> !mapping.group(2).contains(" rr"))
                .mapToLong(mapping -> Long.parseLong(mapping.group(1)))
                .sum();
    }
}
