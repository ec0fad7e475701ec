package io.twinsite.server.node;

import io.twinsite.files.Directories;
import io.twinsite.model.Content;
import io.twinsite.model.Key;
import io.twinsite.model.Mutation;
import io.twinsite.partition.api.SalvagedItem;
import io.twinsite.protocol.http.ApiJson;
import io.twinsite.protocol.http.ExpiryTimes;
import io.twinsite.protocol.http.SalvagedWriteJson;
import io.twinsite.protocol.http.VersionJson;
import io.twinsite.recovery.salvage.SalvageStore;
import io.twinsite.storage.EngineClock;
import io.twinsite.storage.disk.DiskFull;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Base64;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores each discarded replica's items in a {@link PendingSalvageFile}, and its writes also as JSON Lines. Thread-safe. */
public final class SalvageDirectory implements SalvageStore {
    /** Stands for the files of a node that release 0.3.0 listed, whose names are unknown. */
    public static final String UNNAMED_FILES = "unnamed";

    private static final Logger LOG = LoggerFactory.getLogger(SalvageDirectory.class);
    private static final String FILE_SUFFIX = ".ndjson.gz";
    private static final String LOSS_REPORT_NAME = "pending-files-missing";
    private static final int MAX_QUEUED_BYTES = 4 << 20;
    private static final int MAX_LOGGED_KEYS = 20;

    private final Path directory;
    private final Path partialDirectory;
    private final Path receiptDirectory;
    private final AtomicLong queuedBytes = new AtomicLong();
    private final Set<PendingSalvageFile> unreadableFiles = ConcurrentHashMap.newKeySet();
    private final Executor executor = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("salvage").daemon().factory());
    private final Map<String, Future<?>> lossReportWrites = new HashMap<>();

    /** Deletes the files that a crash interrupted. Their replicas have discarded nothing yet. */
    SalvageDirectory(Path directory) {
        this.directory = directory.toAbsolutePath();
        this.partialDirectory = this.directory.resolve(".partial");
        this.receiptDirectory = this.directory.resolve(".reinserted");
        Directories.deleteRecursively(partialDirectory);
    }

    public int countFiles() {
        return (int) listFileNames()
                .filter(name -> name.endsWith(FILE_SUFFIX) || name.endsWith(PendingSalvageFile.SUFFIX))
                .count();
    }

    @Override
    public boolean hasQueueSpace() {
        return queuedBytes.get() < MAX_QUEUED_BYTES;
    }

    @Override
    public SalvageFile createFile(int partition) {
        return new ReplicaFiles("partition-%d-%s".formatted(partition, UUID.randomUUID()));
    }

    /** Returns the files whose items their partitions have yet to reinsert. */
    public List<PendingSalvageFile> listPendingFiles() {
        return listFileNames()
                .filter(name -> name.endsWith(PendingSalvageFile.SUFFIX))
                .sorted()
                .map(name -> new PendingSalvageFile(directory.resolve(name)))
                .toList();
    }

    /** Reads {@code file} to its end, and records the result for {@link #listUnreadableFiles}. */
    public void verifyFile(PendingSalvageFile file) {
        if (file.isReadable()) {
            unreadableFiles.remove(file);
        } else {
            unreadableFiles.add(file);
        }
    }

    public List<PendingSalvageFile> listUnreadableFiles() {
        return listPendingFiles().stream().filter(unreadableFiles::contains).toList();
    }

    /** Leaves a receipt, which distinguishes {@code file} from one that was lost with its disk. Call it before the deletion. */
    public void recordReinsertion(PendingSalvageFile file) throws IOException {
        Directories.createDirectories(receiptDirectory);
        Files.write(receiptDirectory.resolve(file.getName()), new byte[0]);
        Directories.syncDirectory(receiptDirectory);
    }

    /**
     * Returns the names of the pending files. {@code announcedNames} are those that another node lists for this one. One
     * that has neither a file nor a receipt is lost, and counts as pending until a loss report is durable.
     */
    public List<String> confirmFiles(List<String> announcedNames) {
        // The files come first, because a receipt precedes its file's deletion.
        List<String> pendingNames =
                listPendingFiles().stream().map(PendingSalvageFile::getName).toList();
        List<String> missingNames = announcedNames.stream()
                .filter(name -> !pendingNames.contains(name) && !hasReceipt(name))
                .toList();
        boolean isReported = missingNames.isEmpty()
                || tryCreateLossReport(
                        LOSS_REPORT_NAME,
                        "this node had pending salvage files; copy them from its previous disk: files=" + missingNames);
        return isReported
                ? pendingNames
                : Stream.concat(pendingNames.stream(), missingNames.stream()).toList();
    }

    /** Takes over the alert of a node that leaves the site. Returns false until the report is durable. */
    public boolean tryAdoptLossReport(String nodeName) {
        return tryCreateLossReport(
                LOSS_REPORT_NAME + "-" + nodeName,
                "a node that leaves the site has reported missing salvage files: node=" + nodeName);
    }

    /** Returns the names of the empty files that raise the alert about missing files. */
    public List<String> listLossReports() {
        return listFileNames().filter(name -> name.startsWith(LOSS_REPORT_NAME)).toList();
    }

    public void deleteLossReport(String name) {
        try {
            Files.deleteIfExists(directory.resolve(name));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    // Release 0.3.0 kept no receipts, but its reinsertions left the directory.
    private boolean hasReceipt(String name) {
        return Files.exists(name.equals(UNNAMED_FILES) ? directory : receiptDirectory.resolve(name));
    }

    /** Returns whether the report is durable, and otherwise starts writing it. */
    private synchronized boolean tryCreateLossReport(String baseName, String logMessage) {
        Future<?> write = lossReportWrites.get(baseName);
        if (write != null && !write.isDone()) {
            return false;
        }
        if (Files.exists(directory.resolve(baseName + FILE_SUFFIX))) {
            return true;
        }
        LOG.warn("{}, directory={}", logMessage, directory);
        lossReportWrites.put(baseName, new ReplicaFiles(baseName).completeFile(/* unreadableCount= */ 1));
        return false;
    }

    private Stream<String> listFileNames() {
        return Stream.ofNullable(directory.toFile().list()).flatMap(Stream::of);
    }

    /** A gzip file that appears in the directory once it is complete. Concatenated members form one valid file. */
    private final class PartialFile {
        private final String name;
        private long sizeBytes;

        PartialFile(String name) {
            this.name = name;
        }

        void appendMember(Stream<byte[]> chunks) throws IOException {
            var bytes = new ByteArrayOutputStream();
            try (var member = new GZIPOutputStream(bytes)) {
                for (byte[] chunk : chunks.toList()) {
                    member.write(chunk);
                }
            }
            byte[] memberBytes = bytes.toByteArray();
            if (name.endsWith(PendingSalvageFile.SUFFIX)) {
                GzipMemberFile.tagMember(memberBytes, name);
            }
            try (var file = openFile()) {
                file.seek(sizeBytes);
                file.write(memberBytes);
            }
            sizeBytes += bytes.size();
        }

        void publishUnlessEmpty() throws IOException {
            if (sizeBytes > 0) {
                try (var file = openFile()) {
                    file.getFD().sync();
                }
                Files.move(partialDirectory.resolve(name), directory.resolve(name));
            }
        }

        private RandomAccessFile openFile() throws IOException {
            return new RandomAccessFile(partialDirectory.resolve(name).toFile(), "rw");
        }
    }

    private final class ReplicaFiles implements SalvageFile {
        private CompletableFuture<?> lastStep = CompletableFuture.allOf();

        // Only the executor's thread changes these.
        private final PartialFile jsonFile;
        private final PartialFile pendingFile;
        private final Set<Key> firstKeys = new LinkedHashSet<>();
        private long writeCount;
        private long conflictCount;

        ReplicaFiles(String baseName) {
            jsonFile = new PartialFile(baseName + FILE_SUFFIX);
            pendingFile = new PartialFile(baseName + PendingSalvageFile.SUFFIX);
            addStep(() -> {
                Directories.createDirectories(partialDirectory);
                Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
            });
        }

        @Override
        public void appendItems(List<SalvagedItem> items) {
            // One instance for each file would retain a winner for each partition.
            var winners = new PendingSalvageFile.WinnerDeduplicator();
            var storedItems = items.stream().map(winners::omitRepeatedWinner).toList();
            long byteCount = storedItems.stream()
                    .mapToLong(stored -> stored.item().getSizeBytes())
                    .sum();
            queuedBytes.addAndGet(byteCount);
            addStep(() ->
                    pendingFile.appendMember(storedItems.stream().flatMap(PendingSalvageFile.StoredItem::encodeItem)));
            addStep(() -> appendJsonLines(items));
            lastStep = lastStep.whenComplete((_, _) -> queuedBytes.addAndGet(-byteCount));
        }

        @Override
        public Future<?> completeFile(long unreadableCount) {
            if (unreadableCount > 0) {
                // The file raises the alert.
                addStep(() -> jsonFile.appendMember(Stream.empty()));
            }
            addStep(jsonFile::publishUnlessEmpty);
            addStep(pendingFile::publishUnlessEmpty);
            addStep(() -> Directories.syncDirectory(directory));
            return lastStep.thenRun(() -> LOG.warn(
                    "saved the writes and conflict records of a replica that a recovery discards: file={}, write_count={}, conflict_count={}, unreadable_count={}, first_keys={}",
                    directory.resolve(pendingFile.name),
                    writeCount,
                    conflictCount,
                    unreadableCount,
                    ApiJson.MAPPER.valueToTree(
                            firstKeys.stream().map(Key::toString).toList())));
        }

        private void appendJsonLines(List<SalvagedItem> items) throws IOException {
            List<Mutation> writes = items.stream()
                    .filter(SalvagedItem.Write.class::isInstance)
                    .map(item -> ((SalvagedItem.Write) item).mutation())
                    .toList();
            if (!writes.isEmpty()) {
                jsonFile.appendMember(writes.stream()
                        .flatMap(write -> Stream.of(ApiJson.toBytes(toSalvagedWriteJson(write)), new byte[] {'\n'})));
            }
            writeCount += writes.size();
            conflictCount += items.size() - writes.size();
            writes.stream()
                    .takeWhile(_ -> firstKeys.size() < MAX_LOGGED_KEYS)
                    .forEach(write -> firstKeys.add(write.key()));
        }

        /** Runs {@code step} after the earlier ones have succeeded, and repeats it while the disk is full. */
        private void addStep(DiskFull.Write<IOException> step) {
            lastStep = lastStep.thenRunAsync(
                    () -> {
                        try {
                            DiskFull.retryWrite(EngineClock.SYSTEM, step);
                        } catch (IOException exception) {
                            throw new UncheckedIOException(exception);
                        }
                    },
                    executor);
        }
    }

    private static SalvagedWriteJson toSalvagedWriteJson(Mutation write) {
        Content content = write.content();
        return new SalvagedWriteJson(
                SalvagedWriteJson.FORMAT_VERSION,
                write.key().getCollection().formatUnlessDefault(),
                write.key().decodeText(),
                Base64.getEncoder().encodeToString(write.key().getBytes()),
                VersionJson.fromVersion(write.version()),
                write.kind().isTombstone(),
                write.kind() == Mutation.Kind.PUT ? Base64.getEncoder().encodeToString(content.body()) : null,
                Integer.toUnsignedLong(content.flags()),
                ExpiryTimes.formatTime(content),
                ApiJson.toSingleLineAttributeValues(content.userAttributes()));
    }
}
