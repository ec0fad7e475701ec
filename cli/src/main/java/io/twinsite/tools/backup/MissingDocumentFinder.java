package io.twinsite.tools.backup;

import static java.util.Objects.requireNonNull;

import io.twinsite.model.RecordView;
import io.twinsite.tools.backup.RestoreReport.KeySample;
import io.twinsite.tools.scan.PartitionScan;
import io.twinsite.tools.scan.SiteScanner;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Detects that a site was emptied or went backward since its last backup, and has not been restored. Within one history,
 * a document disappears only through a delete or its expiry, so only the partitions whose history has changed are compared.
 */
record MissingDocumentFinder(BackupDirectory directory, SiteScanner scanner, String site) {
    /** Returns a sample of the reference backup's keys that the scanner's partitions lack. */
    KeySample findMissingKeys() throws IOException {
        Manifest reference = findReference();
        if (reference == null) {
            return KeySample.EMPTY;
        }
        Manifest.Contents contents = requireNonNull(reference.contents());
        var reader = new BackupReader(directory, contents, scanner.getSource().getPartitionCount());
        return scanner
                .processPartitions(
                        "comparing",
                        partition ->
                                reference.site().equals(site) && contents.hasSameHistory(scanner.getSource(), partition)
                                        ? KeySample.EMPTY
                                        : findMissingKeys(reader, partition))
                .stream()
                .reduce(KeySample.EMPTY, KeySample::withSample);
    }

    /** Returns null if {@code keys}, the results of {@link #findMissingKeys()} for all partitions, are no loss. */
    @Nullable
    MissingDocuments evaluateKeys(KeySample keys) throws IOException {
        Manifest reference = keys.count() == 0 ? null : findReference();
        if (reference == null) {
            return null;
        }
        // The other site's cursors say nothing about this site's history, and lag and purged deletes are normal.
        long toleratedCount = reference.site().equals(site)
                ? 0
                : requireNonNull(reference.contents()).partitions().stream()
                                .mapToLong(PartitionBackup::documentCount)
                                .sum()
                        / 2;
        return keys.count() <= toleratedCount ? null : new MissingDocuments(reference.id(), keys);
    }

    private @Nullable Manifest findReference() throws IOException {
        List<Integer> ids = directory.listIds();
        return findReference(ids, manifest -> manifest.site().equals(site))
                .or(() -> findReference(ids, _ -> true))
                .orElse(null);
    }

    private Optional<Manifest> findReference(List<Integer> ids, Predicate<Manifest> filter) {
        return ids.reversed().stream()
                .flatMap(id -> directory.findManifest(id).stream())
                .filter(manifest ->
                        manifest.contents() != null && manifest.contents().missingDocuments() == null)
                .filter(filter)
                .findFirst();
    }

    private KeySample findMissingKeys(BackupReader reader, int partition) throws IOException {
        if (!reader.listFiles(partition).stream()
                .allMatch(file -> directory.isIntact(file, /* readsContent= */ true))) {
            return KeySample.EMPTY;
        }
        PartitionScan scan = scanner.startScan(partition, null);
        var join = new ScanJoin(scan);
        var keys = new AtomicReference<>(KeySample.EMPTY);
        reader.readDocuments(partition, entry -> {
            RecordView record = entry.getRecord();
            if (join.advanceScan(entry) == null && !PartitionRestore.hasExpired(record) && !scan.isLost(record)) {
                keys.updateAndGet(sample -> sample.withKey(record.getKey()));
            }
            scanner.countDocuments(1);
        });
        return requireNonNull(keys.get());
    }
}
