package io.twinsite.tools.migrate;

import com.couchbase.client.dcp.highlevel.SnapshotMarker;
import com.couchbase.client.dcp.highlevel.StreamOffset;
import io.twinsite.files.AtomicFiles;
import io.twinsite.protocol.http.ApiJson;
import io.twinsite.protocol.http.DecimalString;
import io.twinsite.tools.ToolException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The state from which a migration resumes. Every change up to {@code offsets} is committed at the target.
 *
 * @param offsets by source partition; the others start at their beginning
 * @param sequenceBases by partition that has rolled back, a bound on the sequences that its earlier histories used
 * @param targetCursors positions in the target's change feed that follow those commits
 * @param highestTimestamp the highest timestamp of a copy before the switch
 * @param switchTimestamp follows the copies, and precedes the applications' writes, of the first safe switch
 */
record MigrationCheckpoint(
        int formatVersion,
        String sourceBucket,
        Map<Integer, Offset> offsets,
        Map<Integer, Long> sequenceBases,
        List<String> targetCursors,
        @DecimalString long highestTimestamp,
        @DecimalString long switchTimestamp) {
    static final int FORMAT_VERSION = 2;
    static final long NO_SWITCH = 0;

    record Offset(@DecimalString long uuid, long sequence, long snapshotStart, long snapshotEnd, long manifestId) {
        static Offset fromStreamOffset(StreamOffset offset) {
            return new Offset(
                    offset.getVbuuid(),
                    offset.getSeqno(),
                    offset.getSnapshot().getStartSeqno(),
                    offset.getSnapshot().getEndSeqno(),
                    offset.getCollectionsManifestUid());
        }

        StreamOffset toStreamOffset() {
            return new StreamOffset(uuid, sequence, new SnapshotMarker(snapshotStart, snapshotEnd), manifestId);
        }
    }

    /** Returns an empty checkpoint if there is no file. Throws for any other content, so that the file is not overwritten. */
    static MigrationCheckpoint readFile(Path file, String sourceBucket) {
        if (!Files.exists(file)) {
            return new MigrationCheckpoint(FORMAT_VERSION, sourceBucket, Map.of(), Map.of(), List.of(), 0, NO_SWITCH);
        }
        String message = "not a migration's checkpoint for source_bucket=%s; delete it to start again: file=%s"
                .formatted(sourceBucket, file);
        try {
            var checkpoint = ApiJson.fromBytes(Files.readAllBytes(file), MigrationCheckpoint.class);
            if (checkpoint == null || !checkpoint.isValid(sourceBucket)) {
                throw new ToolException(message);
            }
            return checkpoint;
        } catch (IOException e) {
            throw new ToolException("cannot read the checkpoint: file=%s, cause=%s".formatted(file, e), e);
        } catch (UncheckedIOException e) {
            throw new ToolException(message, e);
        }
    }

    MigrationCheckpoint withTargetCursors(List<String> cursors) {
        return new MigrationCheckpoint(
                formatVersion, sourceBucket, offsets, sequenceBases, cursors, highestTimestamp, switchTimestamp);
    }

    MigrationCheckpoint withSwitchTimestamp(long timestamp) {
        return new MigrationCheckpoint(
                formatVersion, sourceBucket, offsets, sequenceBases, targetCursors, highestTimestamp, timestamp);
    }

    /** Returns whether this checkpoint is past the end of a partition, so that the source has lost changes. */
    boolean isAheadOf(Map<Integer, Long> endSequences) {
        return offsets.entrySet().stream()
                .anyMatch(entry -> entry.getValue().sequence() > endSequences.getOrDefault(entry.getKey(), 0L));
    }

    void writeFile(Path file) {
        try {
            AtomicFiles.writeText(file, new String(ApiJson.toBytes(this), StandardCharsets.UTF_8));
        } catch (IOException e) {
            throw new ToolException("cannot save the checkpoint: file=%s, cause=%s".formatted(file, e), e);
        }
    }

    private boolean isValid(String expectedBucket) {
        return formatVersion == FORMAT_VERSION
                && expectedBucket.equals(sourceBucket)
                && offsets != null
                && offsets.values().stream()
                        .allMatch(offset -> offset != null
                                && offset.snapshotStart() <= offset.sequence()
                                && offset.sequence() <= offset.snapshotEnd())
                && targetCursors != null
                && sequenceBases != null
                && sequenceBases.values().stream().allMatch(Objects::nonNull);
    }
}
