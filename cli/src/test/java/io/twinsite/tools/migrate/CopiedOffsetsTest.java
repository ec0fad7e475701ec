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
            MigrationCheckpoint.FORMAT_VERSION, BUCKET, Map.of(), List.of(), List.of(), 0, false));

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
    void datesCouchbaseExpirationJustAfterLastWriteOnlyFromSafeSwitchOn() {
        assertThat(offsets.selectTimestamp(40, 2, true)).isEqualTo(40);
        assertThat(offsets.selectTimestamp(70, 1, false)).isEqualTo(70);
        assertThat(offsets.selectTimestamp(50, 1, false)).isEqualTo(50);
        offsets.recordSafeSwitch();

        CopiedOffsets restarted = saveAndReload();

        assertThat(restarted.selectTimestamp(900, 2, true)).isEqualTo(71);
        assertThat(restarted.selectTimestamp(60, 2, true)).isEqualTo(60);
    }

    @Test
    void datesTwinsiteChangeByItsVersion() {
        long timestamp = 1_700_000_000_000_000_000L;
        long importCas = timestamp + 1_000_000;

        assertThat(offsets.selectTimestamp(importCas, timestamp, false)).isEqualTo(timestamp);
        assertThat(offsets.selectTimestamp(importCas, timestamp, true)).isEqualTo(timestamp + 1);
    }

    @Test
    void datesWriteAfterTieOfFutureDatedDocumentAboveWinner() {
        long timestamp = 1_700_000_000_000_000_000L;

        long loserTimestamp = offsets.selectTimestamp(timestamp, timestamp, false);
        long winnerTimestamp = offsets.selectTimestamp(timestamp + 1, timestamp + 1, false);
        long nextTimestamp = offsets.selectTimestamp(timestamp + 2, timestamp + 1, false);

        assertThat(winnerTimestamp).isStrictlyBetween(loserTimestamp, nextTimestamp);
    }

    @Test
    @ExpectedFailure(messagePattern = "timestamp after the tie")
    void datesWriteAfterTieAboveWinnerAlthoughSourceHasRaisedCas() {
        long timestamp = 1_700_000_000_000_000_000L;
        long raisedCas = timestamp + 5_000_000_000L;

        long winnerTimestamp = offsets.selectTimestamp(raisedCas, timestamp, false);

        assertThat(offsets.selectTimestamp(raisedCas + 1, timestamp, false))
                .as("timestamp after the tie")
                .isGreaterThan(winnerTimestamp);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "null",
                "{\"username\":\"admin\"}",
                "{\"format_version\":1,\"source_bucket\":\"orders\",\"offsets\":{},\"rolled_back_partitions\":[],\"target_cursors\":[]}"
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
