package io.twinsite.storage.keyvalue;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.MalformedDataException;
import io.twinsite.storage.CorruptionException;
import io.twinsite.storage.StorageException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.CRC32C;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Records in a file of its own what a database has made durable. RocksDB's recovery takes the end of a truncated log or
 * manifest for a torn write, and does not miss a log. The marker tells whether it would lose a completed commit.
 */
final class CommitMarker {
    private static final int BATCH_HEADER_BYTES = Long.BYTES + Integer.BYTES;

    private final Path directory;
    private final Path file;
    private final NavigableMap<Long, Long> firstSequenceByLog = new TreeMap<>();
    private long sequenceNumber;
    private RocksManifest manifest = RocksManifest.NONE;

    /** Reads the marker. A missing or damaged one says nothing about the database. */
    CommitMarker(Path directory) {
        this.directory = directory;
        this.file = directory.resolve("COMMIT_MARKER");
        try {
            decodeMarker(Files.exists(file) ? Files.readAllBytes(file) : new byte[0]);
        } catch (MalformedDataException _) {
            // The next commit replaces it.
        } catch (IOException exception) {
            throw RocksStore.translateFileException("cannot read commit marker: file=" + file, exception);
        }
    }

    /** Returns false for a marker that is missing, damaged, or from a release before 0.2.0. */
    boolean describesFiles() {
        return !manifest.equals(RocksManifest.NONE);
    }

    /** Throws {@link CorruptionException} if a closed database lacks a commit. Opening it would erase the evidence. */
    void verifyFiles() {
        try {
            var currentManifest = RocksManifest.readCurrent(directory);
            if (currentManifest.isBehind(manifest)) {
                throw new CorruptionException("RocksDB's manifest lost records: actual=%s, expected=%s, marker=%s"
                        .formatted(currentManifest, manifest, file));
            }
            updateLogs(currentManifest.minLogNumber());
            if (!firstSequenceByLog.isEmpty()) {
                verifySequenceNumber(findLastContiguousNumber());
            }
        } catch (IOException exception) {
            throw RocksStore.translateFileException("cannot verify RocksDB's logs: directory=" + directory, exception);
        }
    }

    void verifySequenceNumber(long recoveredNumber) {
        if (recoveredNumber < sequenceNumber) {
            throw new CorruptionException("RocksDB lost a completed commit: sequenceNumber=%d, expected=%d, marker=%s"
                    .formatted(recoveredNumber, sequenceNumber, file));
        }
    }

    /** Records the new manifest of a database that was just opened, and the commits that it recovered. */
    void recordRecovery(RocksDB database) {
        try {
            manifest = RocksManifest.readCurrent(directory);
            // A killed process may have left a commit that it had not synced.
            for (RocksLogFile logFile : RocksLogFile.listFiles(directory)) {
                logFile.syncIfPresent();
            }
        } catch (IOException exception) {
            throw RocksStore.translateFileException("cannot sync RocksDB's logs: directory=" + directory, exception);
        }
        recordCommit(database);
    }

    synchronized void recordCommit(RocksDB database) {
        try {
            // RocksDB publishes a sequence number only after syncing it, also for another shard's commit.
            sequenceNumber = database.getLatestSequenceNumber();
            updateLogs(manifest.minLogNumber());
            // It is read after the listing, so that it accounts for each log that RocksDB has deleted.
            manifest = manifest.withMinLogNumber(database.getLongProperty("rocksdb.min-log-number-to-keep"));
            Files.write(file, encodeMarker(), CREATE, WRITE, DSYNC);
        } catch (IOException | RocksDBException exception) {
            throw new StorageException("cannot write commit marker: file=" + file, exception);
        }
    }

    private void updateLogs(long minLogNumber) throws IOException {
        firstSequenceByLog.headMap(minLogNumber).clear();
        for (RocksLogFile log : RocksLogFile.listLogs(directory, minLogNumber)) {
            try {
                ByteBuffer head = firstSequenceByLog.containsKey(log.getNumber()) ? null : log.readFirstFragment();
                if (head != null && head.limit() >= BATCH_HEADER_BYTES && head.getLong(0) <= sequenceNumber) {
                    firstSequenceByLog.put(log.getNumber(), head.getLong(0));
                }
            } catch (NoSuchFileException _) {
                // A flush has made it obsolete.
            }
        }
    }

    // Each record of a log is a batch, which begins with its first sequence number and its count of them.
    private long findLastContiguousNumber() throws IOException {
        var nextNumber = new AtomicLong(firstSequenceByLog.firstEntry().getValue());
        for (RocksLogFile log : RocksLogFile.listLogs(directory, firstSequenceByLog.firstKey())) {
            var _ = log.readRecordHeads(head -> {
                if (head.limit() >= BATCH_HEADER_BYTES && head.getLong(0) <= nextNumber.get()) {
                    nextNumber.accumulateAndGet(head.getLong(0) + head.getInt(Long.BYTES), Math::max);
                }
            });
        }
        return nextNumber.get() - 1;
    }

    // The file is overwritten in place, so it may end in the rest of a longer marker.
    private byte[] encodeMarker() {
        var writer = new ByteWriter();
        writer.writeLong(sequenceNumber);
        writer.writeVarLong(manifest.fileNumber());
        writer.writeVarLong(manifest.validBytes());
        writer.writeVarLong(manifest.minLogNumber());
        writer.writeLongs(List.copyOf(firstSequenceByLog.keySet()));
        writer.writeLongs(List.copyOf(firstSequenceByLog.values()));
        writer.writeInt(computeChecksum(writer.getBuffer(), writer.getSize()));
        return writer.toByteArray();
    }

    private void decodeMarker(byte[] marker) {
        var reader = new ByteReader(marker);
        long storedNumber = reader.readLong();
        // Releases before 0.2.0 write only the sequence number.
        if (!reader.hasRemaining()) {
            sequenceNumber = storedNumber;
            return;
        }
        var storedManifest = new RocksManifest(reader.readVarLong(), reader.readVarLong(), reader.readVarLong());
        List<Long> logNumbers = reader.readLongs();
        List<Long> firstSequences = reader.readLongs();
        if (computeChecksum(marker, reader.getPosition()) == reader.readInt()) {
            sequenceNumber = storedNumber;
            manifest = storedManifest;
            for (int index = 0; index < logNumbers.size(); index++) {
                firstSequenceByLog.put(logNumbers.get(index), firstSequences.get(index));
            }
        }
    }

    private static int computeChecksum(byte[] bytes, int length) {
        var checksum = new CRC32C();
        checksum.update(bytes, 0, length);
        return (int) checksum.getValue();
    }
}
