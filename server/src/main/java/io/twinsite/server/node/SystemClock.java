package io.twinsite.server.node;

import io.twinsite.model.NodeClock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.UUID;

/** The machine's clocks, with a wall-clock offset for fault injection. Thread-safe. */
public final class SystemClock implements NodeClock {
    private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");

    private final long processStartNanos = System.nanoTime();
    private final long bootId;
    private volatile long offsetNanos;

    /** {@code host} is part of the boot ID, because clones of a running virtual machine share the kernel's. */
    public SystemClock(String host) {
        try {
            bootId = UUID.nameUUIDFromBytes((Files.readString(BOOT_ID_FILE) + host).getBytes(StandardCharsets.UTF_8))
                    .getLeastSignificantBits();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read the kernel's boot ID: file=" + BOOT_ID_FILE, e);
        }
    }

    @Override
    public long getWallNanos() {
        return ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now()) + offsetNanos;
    }

    // On Linux this is CLOCK_MONOTONIC, which all processes share until the next boot.
    @Override
    public long getMonotonicNanos() {
        return System.nanoTime();
    }

    @Override
    public long getBootId() {
        return bootId;
    }

    @Override
    public long getProcessStartNanos() {
        return processStartNanos;
    }

    public Duration getOffset() {
        return Duration.ofNanos(offsetNanos);
    }

    public void setOffset(Duration offset) {
        offsetNanos = offset.toNanos();
    }
}
