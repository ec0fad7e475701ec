package io.twinsite.storage.engine;

import io.twinsite.model.ByteReader;
import io.twinsite.model.MalformedDataException;
import io.twinsite.storage.PartitionStorage;
import io.twinsite.storage.SnapshotImport;
import io.twinsite.storage.StagedSnapshot;
import io.twinsite.storage.StagedSnapshot.InstallListener;
import io.twinsite.storage.StorageException;
import io.twinsite.storage.segment.SnapshotFiles;
import io.twinsite.storage.segment.SnapshotFiles.Frame;
import io.twinsite.storage.segment.SnapshotFiles.SnapshotFile;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves one shard's staged snapshots from their files into their partitions. */
final class SnapshotInstaller {
    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotInstaller.class);
    /** Bounds the duration of a tick, to about 3 ms for small documents. */
    private static final int BYTES_PER_TICK = 4 << 20;

    /** Each install that reads holds a chunk, which may be a document of the maximum size. */
    private static final int MAX_READING_INSTALLS = 3;

    private final SnapshotFiles files;
    private final List<Install> installs = new ArrayList<>();

    /**
     * The partitions whose last complete snapshot could not be installed. Only these may discard their state before an
     * import: it may hold the last intact copy of a record, unless a leader has just exported its own to the end.
     */
    private final BitSet uninstalledPartitions = new BitSet();

    SnapshotInstaller(SnapshotFiles files) {
        this.files = files;
    }

    @Nullable
    StagedSnapshot stageSnapshot(int partition, PartitionStorage storage) {
        if (uninstalledPartitions.get(partition) && files.lacksSpace(partition)) {
            uninstalledPartitions.clear(partition);
            return null;
        }
        SnapshotFile file = files.createFile(partition);
        return new StagedSnapshot() {
            private long receivedBytes;

            @Override
            public void writeChunk(byte[] chunk) {
                receivedBytes += chunk.length;
                if (file.takesRecords(receivedBytes)
                        && chunk.length > 1
                        && chunk[1] == SnapshotFormat.DOCUMENT_RECORDS) {
                    stageRecords(file, chunk);
                } else {
                    file.appendChunk(chunk);
                }
            }

            @Override
            public void discardChunks() {
                // The next start deletes a partial file that remains.
                var _ = file.deleteFile();
            }

            @Override
            public void startInstall(InstallListener listener) {
                file.completeFile();
                addInstall(new Install(partition, storage, file, listener));
            }
        };
    }

    boolean resumeInstall(int partition, PartitionStorage storage, InstallListener listener) {
        SnapshotFile file = files.takeRecoveredFile(partition);
        if (file != null) {
            addInstall(new Install(partition, storage, file, listener));
        }
        return file != null;
    }

    int countInstalls() {
        return installs.size();
    }

    /** See {@link SnapshotFiles#hasSpaceForShare}. */
    boolean hasSpaceForShare(double liveFraction) {
        return files.hasSpaceForShare(liveFraction);
    }

    boolean isQueueFull() {
        return files.isQueueFull();
    }

    void tick(boolean hasRoomForChunks) {
        if (installs.isEmpty()) {
            return;
        }
        long remainingBytes = hasRoomForChunks ? BYTES_PER_TICK : 0;
        for (Install install : List.copyOf(installs)) {
            if (remainingBytes > 0) {
                remainingBytes -= install.writeNextChunks();
            }
            install.endIfDeleted();
        }
        startReads();
    }

    /** Stages a chunk that starts with documents. Its further items become a chunk of their own. */
    private static void stageRecords(SnapshotFile file, byte[] chunk) {
        var reader = new ByteReader(chunk, 2, chunk.length - 2);
        int byteCount = reader.readVarInt();
        file.appendRecords(
                ByteBuffer.wrap(chunk, reader.skipBytes(byteCount), byteCount).slice());
        if (reader.hasRemaining()) {
            byte[] remainder = Arrays.copyOfRange(chunk, reader.getPosition() - 1, chunk.length);
            remainder[0] = chunk[0];
            file.appendChunk(remainder);
        }
    }

    private void addInstall(Install install) {
        installs.add(install);
        startReads();
    }

    private void startReads() {
        installs.stream()
                .filter(install -> !install.hasStarted || install.nextChunks != null)
                .limit(MAX_READING_INSTALLS)
                .forEach(Install::startReading);
    }

    /** Ends only once its file is deleted, because a restart would install that over any later state. */
    private final class Install {
        private final int partition;
        private final PartitionStorage storage;
        private final SnapshotFile file;
        private final InstallListener listener;
        private @Nullable Future<List<Frame>> nextChunks;
        private @Nullable SnapshotImport target;
        private @Nullable Future<?> deletion;
        private boolean hasStarted;
        private boolean isInstalled;

        Install(int partition, PartitionStorage storage, SnapshotFile file, InstallListener listener) {
            this.partition = partition;
            this.storage = storage;
            this.file = file;
            this.listener = listener;
        }

        void startReading() {
            if (!hasStarted) {
                hasStarted = true;
                nextChunks = file.readFrames();
            }
        }

        /** Returns the size of the chunks that had been read. */
        long writeNextChunks() {
            var read = nextChunks;
            if (read == null || !read.isDone()) {
                return 0;
            }
            nextChunks = null;
            if (read.state() != Future.State.SUCCESS) {
                abandonInstall(read.exceptionNow());
                return 0;
            }
            try {
                writeChunks(read.resultNow());
            } catch (MalformedDataException failure) {
                abandonInstall(failure);
            }
            return read.resultNow().stream().mapToLong(Frame::getSizeBytes).sum();
        }

        void endIfDeleted() {
            if (deletion == null || !deletion.isDone()) {
                return;
            }
            if (deletion.state() != Future.State.SUCCESS) {
                throw StorageException.wrapFailure(
                        "cannot delete a staged snapshot: partition=" + partition, deletion.exceptionNow());
            }
            installs.remove(this);
            uninstalledPartitions.set(partition, !isInstalled);
            listener.onInstallEnded(isInstalled);
        }

        private void writeChunks(List<Frame> chunks) {
            SnapshotImport current = target;
            if (current == null) {
                current = storage.beginImport();
                target = current;
                listener.onStateReplaced();
            }
            for (Frame frame : chunks) {
                if (frame.records() != null) {
                    current.writeStoredRecords(frame.records().bytes(), frame.records()::locateRecord);
                } else if (frame.chunk().length > 0) {
                    current.writeChunk(frame.chunk());
                }
            }
            if (chunks.getLast().getSizeBytes() > 0) {
                nextChunks = file.readFrames();
            } else {
                current.finishImport();
                isInstalled = true;
                flushReplacedState();
            }
        }

        private void abandonInstall(Throwable failure) {
            LOGGER.warn("cannot install a snapshot: partition={}, cause={}", partition, failure.getMessage());
            if (target == null) {
                deletion = file.deleteFile();
            } else {
                storage.clear();
                flushReplacedState();
            }
        }

        private void flushReplacedState() {
            listener.onStateReplaced();
            storage.requestFlush(() -> deletion = file.deleteFile());
        }
    }
}
