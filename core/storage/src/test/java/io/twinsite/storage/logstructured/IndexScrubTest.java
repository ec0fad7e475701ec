package io.twinsite.storage.logstructured;

import static io.twinsite.storage.PartitionModel.createDocument;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Document;
import io.twinsite.model.Key;
import io.twinsite.storage.EngineOptions;
import io.twinsite.storage.ShardStorage;
import io.twinsite.storage.keyvalue.RocksFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Uses real files, for the reads with O_DIRECT and their errors. */
class IndexScrubTest {
    /** A pass of the scrub then starts every 0.4 s. */
    private static final EngineOptions OPTIONS =
            EngineOptions.createDefault(1, 1).withFlushPolicy(1 << 20, Duration.ofNanos(50_000));

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replacesFileThatIsDamagedOrFailsToOpen(boolean isOpenFailing, @TempDir Path directory) throws IOException {
        Document document = createDocument(Key.of("pallet-1"), 1, 100);
        Path parity = directory.resolve("index/000000000001.parity");
        try (var engine = new LogStructuredEngine(directory, OPTIONS)) {
            ShardStorage shard = engine.getShard(0);
            shard.getPartition(0).getDocuments().putDocument(document);
            shard.getPartition(0).markApplied(1);
            RocksFiles.waitUntil(() -> {
                shard.tick(System.nanoTime(), _ -> {});
                return shard.getPartition(0).getDurableIndex() == 1;
            });

            if (isOpenFailing) {
                // Opening a link to itself fails with ELOOP, which is no media error.
                Path link = Files.createSymbolicLink(directory.resolve("link"), parity);
                Files.move(link, parity, StandardCopyOption.ATOMIC_MOVE);
            } else {
                RocksFiles.overwriteBytes(directory.resolve("index/000000000001.index"), 20);
            }

            RocksFiles.waitUntil(() -> {
                shard.tick(System.nanoTime(), _ -> {});
                return !Files.exists(directory.resolve("index/000000000001.index"));
            });
        }

        try (var engine = new LogStructuredEngine(directory, OPTIONS)) {
            assertThat(engine.getShard(0).getPartition(0).getDocuments().getDocument(document.key()))
                    .isEqualTo(document);
        }
    }
}
