package io.twinsite.tools.backup;

import io.twinsite.protocol.http.CollectionList;
import io.twinsite.protocol.http.ConflictExportLine;
import io.twinsite.tools.scan.PageSource;
import io.twinsite.tools.scan.PartitionScan;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The description of one backup.
 *
 * @param baseId the backup to which this one adds increments; null for a full backup
 * @param contents null until every file is durable
 */
record Manifest(
        int formatVersion,
        int id,
        String site,
        String startedAt,
        @Nullable Integer baseId,
        @Nullable Contents contents) {
    /** Covers the manifest, the partitions' checkpoints and the document files. Releases up to 0.3.0 wrote 1. */
    static final int FORMAT_VERSION = 2;

    Manifest {
        // Release 0.2.0 could finish a backup without having read any partition.
        contents = contents == null || contents.partitions().isEmpty() ? null : contents;
    }

    /**
     * {@code partitions} is indexed by partition. {@code conflictSourceIds} are the earlier backups that alone hold some
     * conflict records. They and {@code collections} are null in a backup of an earlier release.
     */
    record Contents(
            String finishedAt,
            List<PartitionBackup> partitions,
            BackupFile conflictFile,
            ConflictExportLine.Summary conflicts,
            @Nullable MissingDocuments missingDocuments,
            @Nullable List<Integer> conflictSourceIds,
            @Nullable CollectionList collections) {
        List<BackupFile> listDocumentFiles() {
            return partitions.stream()
                    .flatMap(partition -> partition.listRequiredFiles().stream())
                    .distinct()
                    .toList();
        }

        /** Returns whether no earlier backup holds a conflict record that this one lacks, apart from purged ones. */
        boolean supersedesEarlierConflictLogs() {
            return conflicts.complete() && (conflictSourceIds == null || conflictSourceIds.isEmpty());
        }

        /** {@code source} must be the site of this backup. */
        boolean hasSameHistory(PageSource source, int partition) {
            return partitions.size() == source.getPartitionCount()
                    && source.isCursorValid(partition, partitions.get(partition).cursor());
        }

        List<String> listDocumentOmissions() {
            var omissions = new ArrayList<String>();
            if (!listLostKeys().isEmpty()) {
                omissions.add(PartitionScan.describeLostKeys(listLostKeys()));
            }
            if (missingDocuments != null) {
                omissions.add(missingDocuments.formatMessage());
            }
            return omissions;
        }

        private List<String> listLostKeys() {
            return partitions.stream()
                    .flatMap(partition -> partition.lostKeys().stream())
                    .toList();
        }
    }

    /** The result has the current format, because this release resumes the backups of earlier ones. */
    Manifest withContents(@Nullable Contents newContents) {
        return new Manifest(FORMAT_VERSION, id, site, startedAt, baseId, newContents);
    }
}
