package io.twinsite.storage.logstructured;

import static io.twinsite.storage.PartitionModel.createDocument;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Key;
import io.twinsite.storage.ScrubProgress;
import io.twinsite.storage.memory.EngineDisks;
import io.twinsite.storage.memory.EventLoop;
import io.twinsite.storage.memory.MemoryEnvironment;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScrubRestartTest {
    private final EngineDisks disks = EngineDisks.createEmpty();

    @Test
    void completesPassWithOneSegmentPerRestart(@TempDir Path directory) {
        try (var engine = new SimulatedEngine(disks)) {
            for (int number = 0; number < 1000; number++) {
                engine.putDocument(createDocument(Key.of("pallet-" + number), number + 1, 1000));
            }
            engine.flushShards();
            engine.runFor(Duration.ofSeconds(2));
        }
        int segmentCount = disks.segmentDisk().listFiles().size();
        Path file = directory.resolve("progress");
        long checkedBytes = 0;

        for (int runCount = 1; runCount <= segmentCount; runCount++) {
            ScrubProgress progress = runOneStep(file);
            checkedBytes += progress.checkedBytes();
            assertThat(progress.completedPassCount()).isEqualTo(runCount / segmentCount);
            assertThat(progress.unverifiedTime().toSeconds()).isGreaterThanOrEqualTo(10L * (runCount % segmentCount));
        }

        assertThat(checkedBytes).isEqualTo(disks.segmentDisk().getUsedBytes());
    }

    private ScrubProgress runOneStep(Path progressFile) {
        var loop = new EventLoop(1);
        var environment = new MemoryEnvironment(loop, disks);
        environment.setScrubProgressFile(progressFile);
        try (var engine =
                new LogStructuredEngine(environment, SimulatedEngine.OPTIONS, SimulatedEngine.SEGMENT_BYTES)) {
            for (int stepCount = 0;
                    stepCount < 60_000 && engine.getScrubProgress().checkedBytes() == 0;
                    stepCount++) {
                loop.runFor(Duration.ofMillis(1));
            }
            return engine.getScrubProgress();
        }
    }
}
