package io.twinsite.storage.keyvalue;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import io.twinsite.storage.CorruptionException;
import io.twinsite.storage.StorageException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * Records RocksDB's last durable sequence number in a file of its own. RocksDB's recovery stops silently at the first
 * invalid log record; the marker tells whether that record was a torn write or a completed commit.
 */
final class CommitMarker {
    private final Path file;

    CommitMarker(Path directory) {
        file = directory.resolve("COMMIT_MARKER");
    }

    void recordSequenceNumber(long sequenceNumber) {
        try {
            Files.write(file, encodeMarker(sequenceNumber), CREATE, WRITE, DSYNC);
        } catch (IOException exception) {
            throw new StorageException("cannot write commit marker: file=" + file, exception);
        }
    }

    void verifySequenceNumber(long recoveredNumber) {
        try {
            byte[] marker = Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
            if (marker.length >= Long.BYTES) {
                long expectedNumber = ByteBuffer.wrap(marker).getLong();
                // Releases before 0.2.0 write no checksum. A damaged marker says nothing about the database.
                boolean isValid = marker.length == Long.BYTES || Arrays.equals(marker, encodeMarker(expectedNumber));
                if (isValid && recoveredNumber < expectedNumber) {
                    throw new CorruptionException(
                            "RocksDB lost a completed commit: sequenceNumber=%d, expected=%d, marker=%s"
                                    .formatted(recoveredNumber, expectedNumber, file));
                }
            }
        } catch (IOException exception) {
            throw new StorageException("cannot read commit marker: file=" + file, exception);
        }
    }

    private static byte[] encodeMarker(long sequenceNumber) {
        var marker = ByteBuffer.allocate(Long.BYTES + Integer.BYTES).putLong(sequenceNumber);
        var checksum = new CRC32C();
        checksum.update(marker.array(), 0, Long.BYTES);
        return marker.putInt((int) checksum.getValue()).array();
    }
}
