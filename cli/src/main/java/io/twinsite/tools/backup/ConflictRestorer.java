package io.twinsite.tools.backup;

import io.twinsite.model.ByteWriter;
import io.twinsite.model.ConflictRecord;
import io.twinsite.model.KeyPrefix;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.ConflictExportLine;
import io.twinsite.protocol.http.ConflictFilter;
import io.twinsite.protocol.http.ConflictJson;
import io.twinsite.protocol.scan.PartitionPage;
import io.twinsite.protocol.scan.ScanKey;
import io.twinsite.tools.api.ApiClient;
import io.twinsite.tools.api.ApiRequest;
import io.twinsite.tools.api.ConflictQueries;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Puts back those of a backup's conflict records that the sites have neither kept nor purged. */
public final class ConflictRestorer {
    private static final int MAX_BATCH_RECORD_COUNT = 1000;
    private static final int MAX_BATCH_BYTES = 1 << 20;

    private final BackupDirectory directory;
    private final List<Manifest.Contents> sources;
    private final @Nullable KeyPrefix keyPrefix;
    private final ApiClient client;
    private final Set<RecordId> missingIds = new HashSet<>();

    /** The missing records that a purge may or may not have removed. */
    private final Set<RecordId> uncertainIds = new HashSet<>();

    private final ByteWriter batch = new ByteWriter();
    private int batchRecordCount;

    /** {@code hasBody} distinguishes a record from one that has lost its loser's body. */
    private record RecordId(String site, String id, boolean hasBody) {
        static RecordId fromConflict(ConflictJson conflict, boolean hasBody) {
            return new RecordId(conflict.lostAt(), conflict.id(), hasBody);
        }

        static RecordId fromConflict(ConflictJson conflict) {
            return fromConflict(conflict, conflict.loser().bodyBase64() != null);
        }
    }

    /** {@code sources} are the backups to read, newest first. */
    ConflictRestorer(
            BackupDirectory directory,
            List<Manifest.Contents> sources,
            @Nullable KeyPrefix keyPrefix,
            ApiClient client) {
        this.directory = directory;
        this.sources = sources;
        this.keyPrefix = keyPrefix;
        this.client = client;
    }

    /** Compares the backup with both sites' logs. Returns false, and finds no record, if a leader is unreachable. */
    public boolean planRestore() throws IOException {
        sources.forEach(source -> directory.checkFile(source.conflictFile(), /* readsContent= */ true));
        readRecords(conflict -> missingIds.add(RecordId.fromConflict(conflict)));
        missingIds.removeIf(id -> !id.hasBody() && missingIds.contains(new RecordId(id.site(), id.id(), true)));
        if (missingIds.isEmpty()) {
            return true;
        }
        Map<String, String> selection = keyPrefix == null ? Map.of() : ApiPaths.toParameters(keyPrefix);
        var filter = new ConflictFilter(
                selection.get("collection"), null, selection.get("key_prefix"), null, null, null, /* allSites= */ true);
        ConflictExportLine.Summary summary = new ConflictQueries(client, filter).scanReachableRecords(conflict -> {
            missingIds.remove(RecordId.fromConflict(conflict));
            missingIds.remove(RecordId.fromConflict(conflict, /* hasBody= */ false));
        });
        if (!summary.complete() && !summary.reachedAllPartitions()) {
            missingIds.clear();
            return false;
        }
        compareWithPurges(summary.purgedRanges());
        return true;
    }

    /** Returns the number of records that {@link #planRestore} found missing. */
    public long getMissingCount() {
        return missingIds.size();
    }

    /** Returns how many of the missing records a later purge may have removed. */
    public long getUncertainCount() {
        return uncertainIds.size();
    }

    public void omitUncertainRecords() {
        missingIds.removeAll(uncertainIds);
        uncertainIds.clear();
    }

    /** Adds the missing records, and returns their number. A log ignores one that it already holds. */
    public long restoreRecords() throws IOException {
        long recordCount = missingIds.size();
        if (!missingIds.isEmpty()) {
            readRecords(conflict -> {
                if (missingIds.remove(RecordId.fromConflict(conflict))) {
                    addRecord(ExportedConflicts.toRecord(conflict));
                }
            });
            sendBatch();
        }
        return recordCount;
    }

    private void addRecord(ConflictRecord conflict) {
        if (batchRecordCount == MAX_BATCH_RECORD_COUNT
                || batch.getSize() + conflict.getContentBytes() > MAX_BATCH_BYTES) {
            sendBatch();
        }
        if (batchRecordCount++ == 0) {
            batch.writeByte(PartitionPage.FORMAT_VERSION);
        }
        conflict.writeTo(batch);
    }

    private void sendBatch() {
        if (batchRecordCount > 0) {
            client.fetchBytes(ApiRequest.post(ApiPaths.CONFLICT_REINSERT).setBody(batch.toByteArray()));
            batch.clear();
            batchRecordCount = 0;
        }
    }

    private void readRecords(Consumer<ConflictJson> consumer) throws IOException {
        for (Manifest.Contents source : sources) {
            readFile(source.conflictFile(), consumer);
        }
    }

    private void readFile(BackupFile file, Consumer<ConflictJson> consumer) throws IOException {
        directory.readConflicts(file, conflict -> {
            if (ScanKey.hasPrefix(ExportedConflicts.decodeKey(conflict), keyPrefix)) {
                consumer.accept(conflict);
            }
        });
    }

    // A site that has lost its disks has forgotten its purges too, so the backups' ranges count as well.
    private void compareWithPurges(List<ConflictExportLine.PurgedRange> currentRanges) throws IOException {
        if (missingIds.isEmpty()) {
            return;
        }
        var purges = new PurgeHistory();
        purges.addRanges(currentRanges);
        var unclassifiedIds = new HashSet<>(missingIds);
        for (Manifest.Contents source : sources) {
            List<ConflictExportLine.PurgedRange> ownRanges = source.conflicts().purgedRanges();
            readFile(source.conflictFile(), conflict -> {
                for (boolean hasBody : List.of(false, true)) {
                    var id = RecordId.fromConflict(conflict, hasBody);
                    if (unclassifiedIds.remove(id)) {
                        switch (purges.classifyRecord(conflict, ownRanges)) {
                            case NOT_PURGED -> {}
                            case UNCERTAIN -> uncertainIds.add(id);
                            case PURGED -> missingIds.remove(id);
                        }
                    }
                }
            });
            purges.addRanges(ownRanges);
        }
    }
}
