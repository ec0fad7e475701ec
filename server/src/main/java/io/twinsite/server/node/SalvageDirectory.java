package io.twinsite.server.node;

import io.twinsite.files.Directories;
import io.twinsite.model.Content;
import io.twinsite.model.Key;
import io.twinsite.model.Mutation;
import io.twinsite.partition.salvage.SalvageStore;
import io.twinsite.protocol.http.ApiJson;
import io.twinsite.protocol.http.SalvagedWriteJson;
import io.twinsite.protocol.http.VersionJson;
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
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.GZIPOutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores salvaged writes as gzip files with one JSON document per line. Thread-safe. */
public final class SalvageDirectory implements SalvageStore {
    private static final Logger LOG = LoggerFactory.getLogger(SalvageDirectory.class);
    private static final String FILE_SUFFIX = ".ndjson.gz";
    private static final int MAX_QUEUED_BYTES = 4 << 20;
    private static final int MAX_LOGGED_KEYS = 20;

    private final Path directory;
    private final Path partialDirectory;
    private final AtomicLong queuedBytes = new AtomicLong();
    private final Executor executor = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("salvage").daemon().factory());

    /** Deletes the files that a crash interrupted. Their replicas have discarded nothing yet. */
    SalvageDirectory(Path directory) {
        this.directory = directory.toAbsolutePath();
        this.partialDirectory = this.directory.resolve(".partial");
        Directories.deleteRecursively(partialDirectory);
    }

    public int countFiles() {
        String[] names = directory.toFile().list((_, name) -> name.endsWith(FILE_SUFFIX));
        return names == null ? 0 : names.length;
    }

    @Override
    public boolean hasQueueSpace() {
        return queuedBytes.get() < MAX_QUEUED_BYTES;
    }

    @Override
    public SalvageFile createFile(int partition) {
        return new JsonLinesFile("partition-%d-%s%s".formatted(partition, UUID.randomUUID(), FILE_SUFFIX));
    }

    // Concatenated gzip members form one valid file.
    private static byte[] encodeMember(List<Mutation> writes) throws IOException {
        var bytes = new ByteArrayOutputStream();
        try (var member = new GZIPOutputStream(bytes)) {
            for (Mutation write : writes) {
                member.write(ApiJson.toBytes(toSalvagedWriteJson(write)));
                member.write('\n');
            }
        }
        return bytes.toByteArray();
    }

    private final class JsonLinesFile implements SalvageFile {
        private final String name;
        private CompletableFuture<?> lastStep = CompletableFuture.allOf();

        // Only the executor's thread uses these.
        private final Set<Key> firstKeys = new LinkedHashSet<>();
        private long sizeBytes;
        private long writeCount;

        JsonLinesFile(String name) {
            this.name = name;
            addStep(() -> {
                Directories.createDirectories(partialDirectory);
                Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
                appendMember(List.of());
            });
        }

        @Override
        public void appendWrites(List<Mutation> writes) {
            long byteCount = writes.stream().mapToLong(Mutation::getSizeBytes).sum();
            queuedBytes.addAndGet(byteCount);
            addStep(() -> appendMember(writes));
            lastStep = lastStep.whenComplete((_, _) -> queuedBytes.addAndGet(-byteCount));
        }

        @Override
        public Future<?> completeFile(long unreadableCount) {
            addStep(() -> {
                try (var file = openFile()) {
                    file.getFD().sync();
                }
                Files.move(partialDirectory.resolve(name), directory.resolve(name));
            });
            addStep(() -> Directories.syncDirectory(directory));
            return lastStep.thenRun(() -> LOG.warn(
                    "saved the unshipped writes of a replica that a recovery discards: file={}, write_count={}, unreadable_count={}, first_keys={}",
                    directory.resolve(name),
                    writeCount,
                    unreadableCount,
                    ApiJson.MAPPER.valueToTree(
                            firstKeys.stream().map(Key::toString).toList())));
        }

        private void appendMember(List<Mutation> writes) throws IOException {
            byte[] member = encodeMember(writes);
            try (var file = openFile()) {
                file.seek(sizeBytes);
                file.write(member);
            }
            sizeBytes += member.length;
            writeCount += writes.size();
            writes.stream()
                    .takeWhile(_ -> firstKeys.size() < MAX_LOGGED_KEYS)
                    .forEach(write -> firstKeys.add(write.key()));
        }

        private RandomAccessFile openFile() throws IOException {
            return new RandomAccessFile(partialDirectory.resolve(name).toFile(), "rw");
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
                write.key().toString(),
                Base64.getEncoder().encodeToString(write.key().getBytes()),
                VersionJson.fromVersion(write.version()),
                write.kind().isTombstone(),
                write.kind() == Mutation.Kind.PUT ? Base64.getEncoder().encodeToString(content.body()) : null,
                Integer.toUnsignedLong(content.flags()),
                ApiJson.toSingleLineAttributeValues(content.userAttributes()));
    }
}
