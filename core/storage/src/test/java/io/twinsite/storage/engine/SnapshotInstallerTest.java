package io.twinsite.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.storage.EngineClock;
import io.twinsite.storage.EngineOptions;
import io.twinsite.storage.StagedSnapshot;
import io.twinsite.storage.disk.DiskScheduler;
import io.twinsite.storage.memory.MemoryDisk;
import io.twinsite.storage.memory.MemoryEngine;
import io.twinsite.storage.segment.SnapshotFiles;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SnapshotInstallerTest implements StagedSnapshot.InstallListener {
    private static final int PARTITION_COUNT = 8;

    private final MemoryEngine engine = new MemoryEngine(EngineOptions.createDefault(PARTITION_COUNT, 1));
    private final ArrayDeque<Runnable> fileTasks = new ArrayDeque<>();
    private final SnapshotInstaller installer = new SnapshotInstaller(
            new SnapshotFiles(new MemoryDisk(), new DiskScheduler(EngineClock.SYSTEM), fileTasks::add));
    private final List<Boolean> outcomes = new ArrayList<>();

    @Test
    void readsThreeSnapshotsAtOnceAndInstallsAll() {
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            var snapshot = installer.stageSnapshot(partition, engine.getPartition(partition));
            try (var export = engine.getPartition(partition).openExport()) {
                snapshot.writeChunk(export.readNextChunk(1000));
            }
            snapshot.startInstall(this);
        }

        // Each file has two writes: its chunk and its end.
        assertThat(fileTasks).hasSize(2 * PARTITION_COUNT + 3);
        for (int tick = 0; tick < 2 * PARTITION_COUNT; tick++) {
            while (!fileTasks.isEmpty()) {
                fileTasks.remove().run();
            }
            installer.tick(/* hasRoomForChunks= */ true);
            engine.flushShards();
        }
        assertThat(outcomes).hasSize(PARTITION_COUNT).containsOnly(true);
    }

    @Override
    public void onStateReplaced() {}

    @Override
    public void onInstallEnded(boolean isInstalled) {
        outcomes.add(isInstalled);
    }
}
