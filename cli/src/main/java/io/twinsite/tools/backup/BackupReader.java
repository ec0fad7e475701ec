package io.twinsite.tools.backup;

import io.twinsite.protocol.scan.ScanEntry;
import io.twinsite.tools.scan.Dictionaries;
import java.io.IOException;
import java.nio.file.Files;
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
    private final Dictionaries dictionaries = new Dictionaries();
    private final Semaphore filePermits = new Semaphore(MAX_CONCURRENT_FILE_COUNT, /* fair= */ true);

    BackupReader(BackupDirectory directory, Manifest.Contents contents, int sitePartitionCount) {
        this.directory = directory;
        this.partitions = contents.partitions();
        this.sitePartitionCount = sitePartitionCount;
    }

    /** Returns the dictionaries of the documents that have been read. */
    Dictionaries getDictionaries() {
        return dictionaries;
    }

    /** Passes the live documents of the site's {@code partition} to {@code consumer}, in scan order. */
    void readDocuments(int partition, Consumer<ScanEntry> consumer) throws IOException {
        List<PartitionBackup> sources = listSources(partition);
        for (PartitionBackup source : sources) {
            for (BackupFile file : source.listDictionaries()) {
                dictionaries.addDictionary(Files.readAllBytes(directory.getPath(file)));
            }
        }
        List<BackupFile> files =
                sources.stream().flatMap(source -> source.files().stream()).toList();
        boolean hasOtherPartitions = partitions.size() < sitePartitionCount;
        int permitCount = Math.min(files.size(), MAX_CONCURRENT_FILE_COUNT);
        filePermits.acquireUninterruptibly(permitCount);
        try (var reader = new MergingReader(directory, files)) {
            for (ScanEntry entry = reader.readEntry(); entry != null; entry = reader.readEntry()) {
                if (!hasOtherPartitions || entry.getRecord().getKey().getPartition(sitePartitionCount) == partition) {
                    consumer.accept(entry);
                }
            }
        } finally {
            filePermits.release(permitCount);
        }
    }

    /** Returns the files that {@link #readDocuments} reads. */
    List<BackupFile> listFiles(int partition) {
        return listSources(partition).stream()
                .flatMap(source -> source.listRequiredFiles().stream())
                .distinct()
                .toList();
    }

    // Partition counts are powers of two, so a key's partitions in two clusters are congruent modulo the lower count.
    private List<PartitionBackup> listSources(int partition) {
        int modulus = Math.min(partitions.size(), sitePartitionCount);
        return IntStream.iterate(partition % modulus, index -> index < partitions.size(), index -> index + modulus)
                .mapToObj(partitions::get)
                .toList();
    }
}
