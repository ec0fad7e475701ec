package io.twinsite.tools.backup;

import io.twinsite.protocol.scan.ScannedDocument;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Reads a finished backup by the partitions of a site, whose partition count may differ from the backup's. Thread-safe. */
final class BackupReader {
    /** Each file that is being read has a decompressor of up to 1 MiB. A partition with more files is read alone. */
    private static final int MAX_CONCURRENT_FILE_COUNT = 1024;

    private final BackupDirectory directory;
    private final List<PartitionBackup> partitions;
    private final int sitePartitionCount;
    private final Semaphore filePermits = new Semaphore(MAX_CONCURRENT_FILE_COUNT, /* fair= */ true);

    BackupReader(BackupDirectory directory, Manifest.Contents contents, int sitePartitionCount) {
        this.directory = directory;
        this.partitions = contents.partitions();
        this.sitePartitionCount = sitePartitionCount;
    }

    /** Passes the live documents of the site's {@code partition} to {@code consumer}, in scan order. */
    void readDocuments(int partition, Consumer<ScannedDocument> consumer) throws IOException {
        List<BackupFile> files = listFiles(partition);
        int permitCount = Math.min(files.size(), MAX_CONCURRENT_FILE_COUNT);
        filePermits.acquireUninterruptibly(permitCount);
        try (var reader = new MergingReader(directory, files)) {
            for (var document = reader.readDocument(); document != null; document = reader.readDocument()) {
                if (document.getKey().getPartition(sitePartitionCount) == partition) {
                    consumer.accept(document);
                }
            }
        } finally {
            filePermits.release(permitCount);
        }
    }

    // Partition counts are powers of two, so a key's partitions in two clusters are congruent modulo the lower count.
    List<BackupFile> listFiles(int partition) {
        int modulus = Math.min(partitions.size(), sitePartitionCount);
        return IntStream.iterate(partition % modulus, index -> index < partitions.size(), index -> index + modulus)
                .mapToObj(index -> partitions.get(index).files())
                .flatMap(List::stream)
                .toList();
    }
}
