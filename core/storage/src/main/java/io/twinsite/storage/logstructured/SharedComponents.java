package io.twinsite.storage.logstructured;

import com.dynatrace.hash4j.hashing.Hasher64;
import io.twinsite.storage.index.PartitionIndex;
import io.twinsite.storage.segment.Prefetcher;
import io.twinsite.storage.segment.SegmentTable;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * The thread-safe parts of the engine that all shards use.
 *
 * @param scanPrefetcher separate from {@code requestPrefetcher}, so that no request queues behind a scan's readahead
 */
record SharedComponents(
        SegmentTable segments,
        List<PartitionIndex> indexes,
        Hasher64 fingerprintHasher,
        Prefetcher requestPrefetcher,
        Prefetcher scanPrefetcher,
        Executor scanThreads,
        FileOrderScans scans,
        ReclamationEpochs epochs,
        GarbageCollector garbageCollector) {}
