package io.twinsite.tools.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinsite.protocol.http.ConflictExportLine;
import io.twinsite.protocol.http.ConflictJson;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;

/** Finds the earlier backups from which a restore takes conflict records that no later backup holds. Single-use. */
final class ConflictSourceFinder {
    private final BackupDirectory directory;
    private final PurgeHistory purges = new PurgeHistory();

    /** The sorted record hashes of each file read so far. A log can have more records than fit the heap as objects. */
    private final List<long[]> hashesByFile = new ArrayList<>();

    ConflictSourceFinder(BackupDirectory directory) {
        this.directory = directory;
    }

    /** Follows the backups that {@link BackupRestorer#createConflictRestorer} reads for {@code file}. */
    List<Integer> findSourceIds(BackupFile file, ConflictExportLine.Summary summary) throws IOException {
        var _ = addRecords(file, summary);
        var sourceIds = new ArrayList<Integer>();
        List<Integer> candidateIds = null;
        for (int id : directory.listIds().reversed()) {
            if (id >= file.backupId() || (candidateIds != null && !candidateIds.contains(id))) {
                continue;
            }
            Manifest.Contents earlier = directory.findIntactConflictLog(id).orElse(null);
            if (earlier == null) {
                // It may be the backup that made an earlier one unnecessary.
                candidateIds = null;
                continue;
            }
            if (addRecords(earlier.conflictFile(), earlier.conflicts())) {
                sourceIds.add(id);
            }
            if (earlier.supersedesEarlierConflictLogs()) {
                break;
            }
            // Its own search has excluded all other earlier backups.
            candidateIds = earlier.conflictSourceIds();
        }
        return sourceIds;
    }

    /** Returns whether {@code file} holds a record, or a loser's body, that is neither purged nor in a file read before. */
    private boolean addRecords(BackupFile file, ConflictExportLine.Summary summary) throws IOException {
        var hashes = LongStream.builder();
        var hasNewRecord = new AtomicBoolean();
        directory.readConflicts(file, conflict -> {
            boolean hasBody = conflict.loser().bodyBase64() != null;
            long hash = hashRecord(conflict, hasBody);
            hashes.add(hash);
            if (hasBody) {
                hashes.add(hashRecord(conflict, /* hasBody= */ false));
            }
            if (hashesByFile.stream().allMatch(known -> Arrays.binarySearch(known, hash) < 0)
                    && purges.classifyRecord(conflict, summary.purgedRanges()) != PurgeHistory.RecordState.PURGED) {
                hasNewRecord.set(true);
            }
        });
        purges.addRanges(summary.purgedRanges());
        hashesByFile.add(hashes.build().sorted().toArray());
        return hasNewRecord.get();
    }

    private static long hashRecord(ConflictJson conflict, boolean hasBody) {
        String identity = conflict.lostAt() + "/" + conflict.id() + "/" + hasBody;
        return UUID.nameUUIDFromBytes(identity.getBytes(UTF_8)).getLeastSignificantBits();
    }
}
