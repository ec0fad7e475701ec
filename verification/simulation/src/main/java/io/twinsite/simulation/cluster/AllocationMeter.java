package io.twinsite.simulation.cluster;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import org.jspecify.annotations.Nullable;

/** Counts the bytes that a server would allocate on its shards' threads, without those of the simulated network and disks. */
public final class AllocationMeter {
    private @Nullable ThreadMXBean threads;
    private long allocatedBytes;

    /** Starts at 0. Call it between the steps of the shards. */
    public void startCounting() {
        threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        allocatedBytes = 0;
    }

    public long getAllocatedBytes() {
        return allocatedBytes;
    }

    void resumeCounting() {
        allocatedBytes -= readThreadBytes();
    }

    void pauseCounting() {
        allocatedBytes += readThreadBytes();
    }

    private long readThreadBytes() {
        return threads == null ? 0 : threads.getCurrentThreadAllocatedBytes();
    }
}
