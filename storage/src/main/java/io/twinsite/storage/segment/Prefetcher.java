package io.twinsite.storage.segment;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads records into the page cache on background threads, so that shard threads do not wait for the disk. */
public final class Prefetcher {
    public static final int THREAD_COUNT = 16;

    private static final Logger LOGGER = LoggerFactory.getLogger(Prefetcher.class);
    private static final int SCRATCH_BYTES = 128 << 10;
    private static final ThreadLocal<ByteBuffer> SCRATCH =
            ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(SCRATCH_BYTES));

    private final SegmentTable segments;
    private final Executor threads;

    public Prefetcher(SegmentTable segments, Executor threads) {
        this.segments = segments;
        this.threads = threads;
    }

    /** Returns whether both records are probably in memory. The second may be the first, or {@link Location#NONE}. */
    public boolean areResident(long firstLocation, long secondLocation) {
        return segments.getSegment(firstLocation).isResident(firstLocation)
                && (secondLocation == Location.NONE
                        || segments.getSegment(secondLocation).isResident(secondLocation));
    }

    /** Starts loading both records, unless they are resident or the queue is full, and returns whether it did. */
    public boolean prefetchRecords(long firstLocation, long secondLocation, Runnable onLoaded) {
        if (areResident(firstLocation, secondLocation)) {
            return false;
        }
        Segment firstSegment = segments.getSegment(firstLocation);
        long lastLocation = secondLocation == Location.NONE ? firstLocation : secondLocation;
        Segment lastSegment = segments.getSegment(lastLocation);
        try {
            threads.execute(() -> {
                loadRecord(firstSegment, firstLocation);
                loadRecord(lastSegment, lastLocation);
                onLoaded.run();
            });
            return true;
        } catch (RejectedExecutionException _) {
            return false;
        }
    }

    private static void loadRecord(Segment segment, long location) {
        try {
            if (!segment.isResident(location)) {
                segment.loadRecord(location, SCRATCH.get());
            }
        } catch (IOException exception) {
            // The segment may have been deleted. The read that follows reports any other failure.
            LOGGER.debug("Prefetch failed: segmentId={}", segment.getId(), exception);
        }
    }
}
