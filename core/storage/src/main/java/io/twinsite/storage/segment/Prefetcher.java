package io.twinsite.storage.segment;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;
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

    /**
     * Starts loading the head of one record and all of another, unless they are in memory or the queue is full, and
     * returns whether it did.
     *
     * @param wholeLocation may equal {@code headLocation}, or be {@link Location#NONE}
     */
    public boolean prefetchRecords(long headLocation, long wholeLocation, Runnable onLoaded) {
        Runnable load = prepareLoad(headLocation, wholeLocation);
        if (load == null) {
            return false;
        }
        try {
            threads.execute(() -> {
                load.run();
                onLoaded.run();
            });
            return true;
        } catch (RejectedExecutionException _) {
            return false;
        }
    }

    /** Like {@link #prefetchRecords}, but waits for the disk on this thread. */
    public boolean loadRecords(long headLocation, long wholeLocation) {
        Runnable load = prepareLoad(headLocation, wholeLocation);
        if (load != null) {
            load.run();
        }
        return load != null;
    }

    private @Nullable Runnable prepareLoad(long headLocation, long wholeLocation) {
        Segment headSegment = headLocation == wholeLocation ? null : findColdSegment(headLocation, false);
        Segment wholeSegment = wholeLocation == Location.NONE ? null : findColdSegment(wholeLocation, true);
        if (headSegment == null && wholeSegment == null) {
            return null;
        }
        return () -> {
            loadRecord(headSegment, headLocation, false);
            loadRecord(wholeSegment, wholeLocation, true);
        };
    }

    private @Nullable Segment findColdSegment(long location, boolean includesBody) {
        Segment segment = segments.getSegment(location);
        return segment.isResident(location, includesBody) ? null : segment;
    }

    private static void loadRecord(@Nullable Segment segment, long location, boolean includesBody) {
        if (segment == null) {
            return;
        }
        try {
            segment.loadRecord(location, includesBody, SCRATCH.get());
        } catch (IOException exception) {
            // The segment may have been deleted. The read that follows reports any other failure.
            LOGGER.debug("Prefetch failed: segmentId={}", segment.getId(), exception);
        }
    }
}
