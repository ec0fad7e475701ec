package io.twinsite.tools.migrate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.couchbase.client.dcp.highlevel.SnapshotMarker;
import com.couchbase.client.dcp.highlevel.StreamOffset;
import io.twinsite.testing.ExpectedFailure;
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
            List.of(),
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
        assertThat(saveAndReload().createCheckpoint().rolledBackPartitions()).containsExactly(3);
    }

    @Test
    void datesLaterChangesJustAfterFirstSafeSwitchInOrderOfSequences() {
        assertThat(offsets.limitTimestamp(70, 1)).isEqualTo(70);
        assertThat(offsets.limitTimestamp(50, 2)).isEqualTo(50);
        assertThat(offsets.recordSafeSwitch(65)).isEqualTo(70);

        CopiedOffsets restarted = saveAndReload();

        assertThat(restarted.limitTimestamp(900, 3)).isEqualTo(73);
        assertThat(restarted.recordSafeSwitch(950)).isEqualTo(70);
        assertThat(restarted.limitTimestamp(990, 4)).isEqualTo(74);
        assertThat(restarted.limitTimestamp(60, 5)).isEqualTo(60);
    }

    @Test
    @ExpectedFailure(messagePattern = "timestamp after the rollback")
    void datesWriteAfterRollbackAboveEarlierCopyAlthoughItsSequenceIsLower() {
        var _ = offsets.recordSafeSwitch(70);
        long earlierTimestamp = offsets.limitTimestamp(1_000_000_000, 200);

        offsets.recordRollback(3);

        assertThat(saveAndReload().limitTimestamp(2_000_000_000, 10))
                .as("timestamp after the rollback")
                .isGreaterThan(earlierTimestamp);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "null",
                "{\"username\":\"admin\"}",
                "{\"format_version\":2,\"source_bucket\":\"orders\",\"offsets\":{},\"rolled_back_partitions\":[],\"target_cursors\":[]}"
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
