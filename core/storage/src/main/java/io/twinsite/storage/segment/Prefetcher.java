package io.twinsite.storage.segment;

import io.twinsite.storage.ReadScope;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads records into the page cache on background threads, so that shard threads do not wait for the disk. */
public final class Prefetcher {
    public static final int THREAD_COUNT = 16;

    /** Scans make large reads, of which more at once would delay the write-ahead log. */
    public static final int SCAN_THREAD_COUNT = 8;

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
     * returns whether it did. Records that are in memory count as recently used, unlike those that only scans read.
     *
     * @param wholeLocation may equal {@code headLocation}, or be {@link Location#NONE}
     */
    public boolean prefetchRecords(long headLocation, long wholeLocation, Runnable onLoaded) {
        Segment headSegment = findColdHeadSegment(headLocation, wholeLocation);
        Segment wholeSegment = findColdSegment(wholeLocation);
        if (headSegment == null && wholeSegment == null) {
            if (headLocation != wholeLocation) {
                markRecentlyUsed(Location.limitToHead(headLocation));
            }
            markRecentlyUsed(wholeLocation);
            return false;
        }
        try {
            threads.execute(() -> {
                try {
                    loadRecord(headSegment, Location.limitToHead(headLocation));
                    loadRecord(wholeSegment, wholeLocation);
                } finally {
                    onLoaded.run();
                }
            });
            return true;
        } catch (RejectedExecutionException _) {
            return false;
        }
    }

    /** Returns whether {@link #prefetchRecords} has nothing to load. */
    public boolean areResident(long headLocation, long wholeLocation) {
        return findColdHeadSegment(headLocation, wholeLocation) == null && findColdSegment(wholeLocation) == null;
    }

    /** Calls {@code planner} in the background, and then makes its reads on all threads. */
    public CompletableFuture<Void> executePlan(Supplier<ReadPlan> planner) {
        return ReadScope.submitRead(threads, planner, new ReadPlan(new long[0], 0))
                .thenCompose(plan -> {
                    var nextReadIndex = new AtomicInteger();
                    return CompletableFuture.allOf(Stream.generate(
                                    () -> ReadScope.submitRead(threads, () -> executeReads(plan, nextReadIndex), 0))
                            .limit(Math.min(SCAN_THREAD_COUNT, plan.getReadCount()))
                            .toArray(CompletableFuture<?>[]::new));
                });
    }

    /** Returns the number of reads that this thread took. */
    private int executeReads(ReadPlan plan, AtomicInteger nextReadIndex) {
        int readCount = 0;
        for (int index = nextReadIndex.getAndIncrement();
                index < plan.getReadCount();
                index = nextReadIndex.getAndIncrement()) {
            plan.executeRead(index, segments);
            readCount++;
        }
        return readCount;
    }

    private void markRecentlyUsed(long location) {
        if (location != Location.NONE) {
            segments.getSegment(location)
                    .markRecentlyUsed(Location.getOffset(location), Location.getEndOffset(location));
        }
    }

    private @Nullable Segment findColdHeadSegment(long headLocation, long wholeLocation) {
        return headLocation == wholeLocation ? null : findColdSegment(Location.limitToHead(headLocation));
    }

    private @Nullable Segment findColdSegment(long location) {
        if (location == Location.NONE) {
            return null;
        }
        Segment segment = segments.getSegment(location);
        return segment.isResident(Location.getOffset(location), Location.getEndOffset(location)) ? null : segment;
    }

    private static void loadRecord(@Nullable Segment segment, long location) {
        if (segment != null) {
            loadRange(segment, Location.getOffset(location), Location.getEndOffset(location));
        }
    }

    static void loadRange(Segment segment, int fromOffset, int toOffset) {
        try {
            segment.loadRecords(fromOffset, toOffset, SCRATCH.get());
        } catch (IOException exception) {
            // The segment may have been deleted. The read that follows reports any other failure.
            LOGGER.debug("Prefetch failed: segmentId={}", segment.getId(), exception);
        }
    }
}
