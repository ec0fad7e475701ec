package io.twinsite.server.status;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.twinsite.server.gateway.Blocking;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Syncs a small file on demand, which reveals a hung disk even while the node has nothing to write. Thread-safe. */
final class DiskProbe {
    private final Runnable sync;
    private CompletableFuture<Void> currentSync = CompletableFuture.completedFuture(null);
    private long startNanos;

    DiskProbe(Runnable sync) {
        this.sync = sync;
    }

    static DiskProbe forDirectory(Path directory) {
        return new DiskProbe(() -> {
            try (var channel = FileChannel.open(directory.resolve("probe"), CREATE, WRITE)) {
                channel.write(ByteBuffer.allocate(1));
                channel.force(false);
            } catch (IOException _) {
                // A disk that refuses a write is not hung, and has its own alert.
            }
        });
    }

    /** Returns 0 if a sync completes within {@code timeout} of its start, and otherwise its age. */
    long measureStallMillis(Duration timeout) {
        CompletableFuture<Void> awaitedSync;
        long awaitedStartNanos;
        synchronized (this) {
            if (currentSync.isDone()) {
                startNanos = System.nanoTime();
                currentSync = CompletableFuture.runAsync(
                        sync, Thread.ofPlatform().name("disk-probe").daemon()::start);
            }
            awaitedSync = currentSync;
            awaitedStartNanos = startNanos;
        }
        return Blocking.awaitCompletion(awaitedSync, timeout.minusNanos(System.nanoTime() - awaitedStartNanos))
                ? 0
                : TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - awaitedStartNanos);
    }
}
