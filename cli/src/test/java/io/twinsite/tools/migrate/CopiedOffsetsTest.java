package io.twinsite.tools.migrate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.couchbase.client.dcp.highlevel.SnapshotMarker;
import com.couchbase.client.dcp.highlevel.StreamOffset;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CopiedOffsetsTest {
    private static final String BUCKET = "shipments";

    private final CopiedOffsets offsets = new CopiedOffsets(new MigrationCheckpoint(
            MigrationCheckpoint.FORMAT_VERSION,
            BUCKET,
            Map.of(),
            Map.of(),
            List.of(),
            0,
            MigrationCheckpoint.NO_SWITCH));

    @TempDir
    Path directory;

    @Test
    void advancesOnlyPastChangesWhosePredecessorsAreCopied() {
        Runnable first = offsets.addChange(3, createOffset(1));
        offsets.addChange(3, createOffset(4)).run();
        assertThat(offsets.countRemaining(Map.of(3, 9L))).isEqualTo(9);

        first.run();

        assertThat(saveAndReload().getOffset(3)).isEqualTo(createOffset(4));
    }

    @Test
    void ignoresChangeFromBeforeRollbackAndRemembersRollback() {
        Runnable forgotten = offsets.addChange(3, createOffset(4));

        offsets.recordRollback(3);
        forgotten.run();

        assertThat(offsets.getOffset(3)).isEqualTo(StreamOffset.ZERO);
        assertThat(saveAndReload().getRolledBackPartitions()).containsExactly(3);
    }

    @Test
    void datesLaterChangesJustAfterFirstSafeSwitchInOrderOfSequences() {
        assertThat(offsets.limitTimestamp(70, 3, 1)).isEqualTo(70);
        assertThat(offsets.limitTimestamp(50, 3, 2)).isEqualTo(50);
        assertThat(offsets.recordSafeSwitch(65)).isEqualTo(70);

        CopiedOffsets restarted = saveAndReload();

        assertThat(restarted.limitTimestamp(900, 3, 3)).isEqualTo(73);
        assertThat(restarted.recordSafeSwitch(950)).isEqualTo(70);
        assertThat(restarted.limitTimestamp(990, 3, 4)).isEqualTo(74);
        assertThat(restarted.limitTimestamp(60, 3, 5)).isEqualTo(60);
    }

    @Test
    void datesWriteAfterRollbackAboveEarlierCopyAlthoughItsSequenceIsLower() {
        var _ = offsets.recordSafeSwitch(70);
        long earlierTimestamp = offsets.limitTimestamp(1_000_000_000, 3, 200);

        offsets.recordRollback(3);

        assertThat(saveAndReload().limitTimestamp(2_000_000_000, 3, 10))
                .as("timestamp after the rollback")
                .isGreaterThan(earlierTimestamp);
    }

    @Test
    void raisesOnlyRolledBackPartitionAboveItsPendingChangesAtEachRollback() {
        var _ = offsets.recordSafeSwitch(70);
        for (int rollbackCount = 0; rollbackCount < 2; rollbackCount++) {
            var _ = offsets.addChange(3, new StreamOffset(-7, 50_000_000, new SnapshotMarker(0, 50_000_000), 2));
            long earlierTimestamp = offsets.limitTimestamp(Long.MAX_VALUE, 3, 50_000_000);

            offsets.recordRollback(3);

            assertThat(saveAndReload().limitTimestamp(Long.MAX_VALUE, 3, 1)).isGreaterThan(earlierTimestamp);
        }
        assertThat(offsets.limitTimestamp(Long.MAX_VALUE, 4, 1)).isEqualTo(71);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "null",
                "{\"username\":\"admin\"}",
                "{\"format_version\":2,\"source_bucket\":\"orders\",\"offsets\":{},\"sequence_bases\":{},\"target_cursors\":[]}"
            })
    void refusesOtherFile(String text) throws IOException {
        Path file = Files.writeString(directory.resolve("other.json"), text);

        assertThatThrownBy(() -> MigrationCheckpoint.readFile(file, BUCKET)).hasMessageContaining("other.json");
    }

    private CopiedOffsets saveAndReload() {
        Path file = directory.resolve("checkpoint.json");
        offsets.createCheckpoint().writeFile(file);
        return new CopiedOffsets(MigrationCheckpoint.readFile(file, BUCKET));
    }

    private static StreamOffset createOffset(long sequence) {
        return new StreamOffset(-7, sequence, new SnapshotMarker(0, 9), 2);
    }
}
