package io.twinsite.storage.logstructured;

import static io.twinsite.storage.PartitionModel.createDocument;
import static io.twinsite.storage.logstructured.SimulatedEngine.SEGMENT_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Key;
import io.twinsite.storage.memory.EngineDisks;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CleanerDebtTest {
    private static final int BODY_BYTES = 2000;
    private static final int DOCUMENT_COUNT = 200 * SEGMENT_BYTES / BODY_BYTES;

    private final SimulatedEngine engine = new SimulatedEngine(EngineDisks.createEmpty());
    private int maxDebt;

    @BeforeEach
    void storeDocuments() {
        IntStream.range(0, DOCUMENT_COUNT).forEach(this::putDocument);
        engine.flushShards();
        runAndObserve(Duration.ofSeconds(2));
    }

    @AfterEach
    void closeEngine() {
        engine.close();
    }

    @Test
    void growsWhileOverwritesOutrunCleanerAndEndsAfterThem() {
        var random = new SplittableRandom(1);

        for (int step = 0; step < 20; step++) {
            random.ints(DOCUMENT_COUNT / 4, 0, DOCUMENT_COUNT).forEach(this::putDocument);
            engine.flushShards();
            runAndObserve(Duration.ofMillis(20));
        }

        assertThat(maxDebt).isGreaterThanOrEqualTo(32);
        runAndObserve(Duration.ofSeconds(30));
        assertThat(getDebt()).isZero();
    }

    @Test
    void ignoresGarbageOfMassDelete() {
        for (int remainder = 1; remainder < 8; remainder++) {
            for (int index = remainder; index < DOCUMENT_COUNT; index += 8) {
                engine.removeDocument(Key.of("pallet-" + index));
            }
            runAndObserve(Duration.ofMillis(40));
        }
        runAndObserve(Duration.ofSeconds(5));

        assertThat(maxDebt).isZero();
    }

    private void putDocument(int index) {
        engine.putDocument(createDocument(Key.of("pallet-" + index), 1, BODY_BYTES));
    }

    private void runAndObserve(Duration duration) {
        for (long millis = 0; millis < duration.toMillis(); millis += 10) {
            engine.runFor(Duration.ofMillis(10));
            maxDebt = Math.max(maxDebt, getDebt());
        }
    }

    private int getDebt() {
        return engine.getEngine().getShard(0).getCleanerDebtSegmentCount();
    }
}
