package io.twinsite.bench.history;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.tools.ToolException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The operations of one run, at 64 bytes each. They are split by key into buckets, so that a reader needs memory for
 * one bucket only. The files are deleted when they are closed or the process ends.
 */
public final class History implements AutoCloseable {
    public static final int BUCKET_COUNT = 256;

    private static final int BLOCK_BYTES = 256 * Operation.ENCODED_BYTES;
    private static final int MAX_QUEUED_BLOCKS = 16_384;

    private final List<FileChannel> bucketFiles = new ArrayList<>();
    private final Semaphore queuePermits = new Semaphore(MAX_QUEUED_BLOCKS);
    private final ExecutorService fileExecutor = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("history").daemon().factory());
    private volatile @Nullable IOException writeFailure;

    public History(Path directory) {
        try {
            for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
                bucketFiles.add(FileChannel.open(
                        Files.createTempFile(directory, "twinsite-history-", ""),
                        StandardOpenOption.READ,
                        StandardOpenOption.WRITE,
                        StandardOpenOption.DELETE_ON_CLOSE));
            }
        } catch (IOException e) {
            throw new ToolException("cannot create the history: directory=%s, cause=%s".formatted(directory, e), e);
        }
    }

    public Recorder createRecorder() {
        return new Recorder();
    }

    /** Returns the operations of each key in {@code bucket}. Every recorder must have been flushed. */
    public Collection<List<Operation>> readBucket(int bucket) {
        CompletableFuture.runAsync(() -> {}, fileExecutor).join();
        IOException failure = writeFailure;
        if (failure != null) {
            throw new ToolException("cannot write the history: " + failure.getMessage(), failure);
        }
        var operationsByKey = new HashMap<Integer, List<Operation>>();
        try {
            var input = Channels.newInputStream(bucketFiles.get(bucket).position(0));
            byte[] block = new byte[BLOCK_BYTES];
            int byteCount;
            while ((byteCount = input.readNBytes(block, 0, BLOCK_BYTES)) > 0) {
                var reader = new ByteReader(block, 0, byteCount);
                while (reader.hasRemaining()) {
                    var operation = Operation.readFrom(reader);
                    operationsByKey
                            .computeIfAbsent(operation.keyIndex() / BUCKET_COUNT, _ -> new ArrayList<>())
                            .add(operation);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return operationsByKey.values();
    }

    @Override
    public void close() {
        fileExecutor.close();
        try {
            for (FileChannel file : bucketFiles) {
                file.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void writeBlock(int bucket, ByteBuffer block) {
        try {
            while (block.hasRemaining()) {
                bucketFiles.get(bucket).write(block);
            }
        } catch (IOException e) {
            writeFailure = e;
        } finally {
            queuePermits.release();
        }
    }

    /** One thread's buffers. It blocks only when the disk has fallen {@value #MAX_QUEUED_BLOCKS} blocks behind. */
    public final class Recorder {
        private final List<ByteWriter> buffers =
                Stream.generate(ByteWriter::new).limit(BUCKET_COUNT).toList();

        private Recorder() {}

        public void recordOperation(Operation operation) {
            int bucket = operation.keyIndex() % BUCKET_COUNT;
            ByteWriter buffer = buffers.get(bucket);
            operation.writeTo(buffer);
            if (buffer.getSize() == BLOCK_BYTES) {
                flushBucket(bucket);
            }
        }

        public void flush() {
            IntStream.range(0, BUCKET_COUNT).forEach(this::flushBucket);
        }

        private void flushBucket(int bucket) {
            var block = ByteBuffer.wrap(buffers.get(bucket).toByteArray());
            buffers.get(bucket).clear();
            queuePermits.acquireUninterruptibly();
            fileExecutor.execute(() -> writeBlock(bucket, block));
        }
    }
}
