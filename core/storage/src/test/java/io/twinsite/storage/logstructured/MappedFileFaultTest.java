package io.twinsite.storage.logstructured;

import static io.twinsite.storage.PartitionModel.createDocument;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinsite.model.Document;
import io.twinsite.model.Key;
import io.twinsite.storage.DamagedDocumentException;
import io.twinsite.storage.DocumentTable;
import io.twinsite.storage.EngineOptions;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damages real files under their mappings. A page beyond a file's end raises SIGBUS, as an unreadable page does. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MappedFileFaultTest {
    private static final int BODY_BYTES = 10_000;
    private static final int SEGMENT_BYTES = 16 << 10;
    private static final EngineOptions OPTIONS = EngineOptions.createDefault(1, 1);
    /** One per segment. */
    private static final List<Document> DOCUMENTS = IntStream.range(0, 10)
            .mapToObj(number -> createDocument(Key.of("pallet-" + number), number + 1, BODY_BYTES))
            .toList();

    @TempDir
    Path directory;

    // Compiled code reports the fault later than the interpreter does.
    @ParameterizedTest
    @ValueSource(ints = {1, 20_000})
    void reportsPageFaultAsDamage(int warmupRoundCount) throws IOException {
        storeDocuments();
        try (var engine = openEngine(Duration.ofHours(1))) {
            DocumentTable table = engine.getShard(0).getPartition(0).getDocuments();
            for (int round = 0; round < warmupRoundCount; round++) {
                DOCUMENTS.forEach(document -> table.getDocument(document.key()));
            }

            for (int index = 0; index < DOCUMENTS.size(); index++) {
                Document document = DOCUMENTS.get(index);
                assertThat(table.getDocument(document.key())).isEqualTo(document);
                try (var file = FileChannel.open(getFile(index), StandardOpenOption.WRITE)) {
                    file.truncate(index % 2 * 4096L);
                }
                assertThatThrownBy(() -> table.getDocument(document.key()))
                        .isInstanceOf(DamagedDocumentException.class);
            }
        }
    }

    @Test
    void rewritesCachedRecordsOfFileThatTheDiskLost() throws IOException {
        storeDocuments();
        // At this flush interval, a pass of the scrub follows the previous one at once.
        try (var engine = openEngine(Duration.ZERO)) {
            Files.delete(getFile(0));

            tickUntil(engine, () -> engine.getScrubProgress().completedPassCount() >= 3);
            var isFlushed = new AtomicBoolean();
            engine.getShard(0).getPartition(0).requestFlush(() -> isFlushed.set(true));
            tickUntil(engine, isFlushed::get);
        }

        try (var engine = openEngine(Duration.ofHours(1))) {
            DocumentTable table = engine.getShard(0).getPartition(0).getDocuments();
            assertThat(table.getDocument(DOCUMENTS.getFirst().key())).isEqualTo(DOCUMENTS.getFirst());
        }
    }

    @Test
    void verifiesFileOfSeveralReadsWithoutRewritingIt() {
        try (var engine = openEngine(Duration.ZERO)) {
            var partition = engine.getShard(0).getPartition(0);
            partition.getDocuments().putDocument(createDocument(Key.of("manifest"), 1, 1_000_001));
            partition.markApplied(1);

            tickUntil(engine, () -> engine.getScrubProgress().checkedBytes() > 3_000_000);

            assertThat(directory.resolve("segments").toFile().list()).containsExactly("000001.segment");
        }
    }

    private void storeDocuments() {
        try (var engine = openEngine(Duration.ofMillis(10))) {
            var partition = engine.getShard(0).getPartition(0);
            DOCUMENTS.forEach(partition.getDocuments()::putDocument);
            partition.markApplied(1);
            tickUntil(engine, () -> partition.getDurableIndex() == 1);
        }
    }

    private LogStructuredEngine openEngine(Duration flushInterval) {
        return new LogStructuredEngine(
                directory, OPTIONS.withFlushPolicy(OPTIONS.flushBytes(), flushInterval), SEGMENT_BYTES);
    }

    private Path getFile(int documentIndex) {
        return directory.resolve("segments", "%06d.segment".formatted(documentIndex + 1));
    }

    private static void tickUntil(LogStructuredEngine engine, BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            engine.getShard(0).tick(System.nanoTime(), _ -> {});
            LockSupport.parkNanos(1_000_000);
        }
    }
}
