package io.twinsite.tools.backup;

import static java.util.Objects.requireNonNull;

import io.twinsite.model.KeyPrefix;
import io.twinsite.protocol.http.CollectionList;
import io.twinsite.tools.ToolException;
import io.twinsite.tools.api.ApiClient;
import io.twinsite.tools.api.CollectionClient;
import io.twinsite.tools.load.ContentWrite;
import io.twinsite.tools.load.WriteOutcome;
import io.twinsite.tools.load.WriteWindow;
import io.twinsite.tools.scan.PartitionScan;
import io.twinsite.tools.scan.SiteScanner;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Restores one backup in two passes: {@link #planRestore} only compares, and {@link #restoreDocuments} writes. */
public final class BackupRestorer {
    /** The index caches no version of a partition's 256th write within one clock tick. */
    private static final int MAX_PENDING_COUNT_PER_PARTITION = 240;

    private static final int MAX_PENDING_BYTES_PER_PARTITION = 2 << 20;

    private final BackupDirectory directory;
    private final SiteScanner scanner;
    private final @Nullable KeyPrefix keyPrefix;
    private final Manifest manifest;
    private final Manifest.Contents contents;
    private final BackupReader reader;
    private final Map<Integer, Long> planSequences = new ConcurrentHashMap<>();

    /** A null {@code backupId} selects the newest backup that is not unfinished. */
    public BackupRestorer(
            BackupDirectory directory, @Nullable Integer backupId, SiteScanner scanner, @Nullable KeyPrefix keyPrefix)
            throws IOException {
        this.directory = directory;
        this.scanner = scanner;
        this.keyPrefix = keyPrefix;
        this.manifest = directory.listIds().reversed().stream()
                .filter(id -> backupId == null || id.equals(backupId))
                .map(directory::readManifest)
                .filter(candidate -> candidate.contents() != null)
                .findFirst()
                .orElseThrow(() -> new ToolException("no finished backup found: directory=%s%s"
                        .formatted(directory.root(), backupId == null ? "" : ", backup=" + backupId)));
        this.contents = requireNonNull(manifest.contents());
        this.reader = new BackupReader(directory, contents, scanner.getSource().getPartitionCount());
    }

    public int getBackupId() {
        return manifest.id();
    }

    public String getStartTime() {
        return manifest.startedAt();
    }

    /** Describes the documents that the backup lacks. */
    public List<String> listDocumentOmissions() {
        return contents.listDocumentOmissions();
    }

    /** Creates the selected collections that have no documents, as well as the others. */
    public void restoreCollections(CollectionClient client) {
        CollectionList collections = contents.collections();
        if (collections == null) {
            return;
        }
        if (keyPrefix == null) {
            client.createCollections(collections);
        } else if (collections.listCollections().contains(keyPrefix.collection())) {
            client.createIfAbsent(keyPrefix.collection());
        }
    }

    /** A backup that followed a site's loss or outage lacks records, so the earlier ones count too, back to one that lacks none. */
    public ConflictRestorer createConflictRestorer(ApiClient client) throws IOException {
        var sources = new ArrayList<>(List.of(contents));
        for (int id : directory.listIds().reversed()) {
            if (id < manifest.id() && !sources.getLast().supersedesEarlierConflictLogs()) {
                directory.findIntactConflictLog(id).ifPresent(sources::add);
            }
        }
        return new ConflictRestorer(directory, sources, keyPrefix, client);
    }

    /** Verifies the checksum of every document file, and returns what {@link #restoreDocuments} would do. */
    public RestoreReport planRestore() {
        Set<BackupFile> verifiedFiles = ConcurrentHashMap.newKeySet();
        return sumReports(scanner.processPartitions("comparing", partition -> {
            for (BackupFile file : reader.listFiles(partition)) {
                directory.checkFile(file, !verifiedFiles.contains(file));
                verifiedFiles.add(file);
            }
            return restorePartition(partition, null);
        }));
    }

    /** Writes the documents that differ. Call {@link #planRestore} first. */
    public RestoreReport restoreDocuments(Function<ContentWrite, CompletableFuture<WriteOutcome>> sender) {
        return sumReports(scanner.processPartitions(
                "restoring",
                partition -> restorePartition(
                        partition,
                        new WriteWindow(sender, MAX_PENDING_COUNT_PER_PARTITION, MAX_PENDING_BYTES_PER_PARTITION))));
    }

    /** Without a {@code window}, only plans. */
    private RestoreReport restorePartition(int partition, @Nullable WriteWindow window) throws IOException {
        PartitionScan scan = scanner.startScan(partition, keyPrefix);
        try (var backupDecoder = reader.getDictionaries().createDecoder();
                var siteDecoder = scanner.getDictionaries().createDecoder()) {
            long planSequence = window == null ? Long.MAX_VALUE : requireNonNull(planSequences.get(partition));
            var restore = new PartitionRestore(
                    scan, planSequence, backupDecoder, siteDecoder, window == null ? null : window::submitWrite);
            reader.readDocuments(partition, entry -> {
                if (keyPrefix == null || keyPrefix.matchesRecord(entry.getRecord())) {
                    restore.restoreDocument(entry);
                    scanner.countDocuments(1);
                }
            });
            restore.finishScan();
            if (window == null) {
                planSequences.put(partition, scan.getStartSequence());
            } else {
                window.completeWrites();
            }
            return restore.getReport();
        }
    }

    private static RestoreReport sumReports(List<RestoreReport> reports) {
        return reports.stream().reduce(RestoreReport.EMPTY, RestoreReport::withReport);
    }
}
