package io.twinsite.tools.scan;

import static io.twinsite.tools.terminal.Quantities.formatCount;

import io.twinsite.model.KeyPrefix;
import io.twinsite.protocol.scan.PartitionPage;
import io.twinsite.tools.ToolException;
import io.twinsite.tools.terminal.ProgressBar;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs a task for each partition of a site on a fixed number of threads, and shows the progress of their scans. */
public final class SiteScanner {
    private static final long PROGRESS_INTERVAL_MILLIS = 100;

    private final PageSource source;
    private final int parallelism;
    private final Map<Integer, Long> positionsByPartition = new ConcurrentHashMap<>();
    private final LongAdder documentCount = new LongAdder();

    /** The work on one partition. */
    @FunctionalInterface
    public interface PartitionTask<T> {
        T processPartition(int partition) throws IOException;
    }

    public SiteScanner(PageSource source, int parallelism) {
        this.source = source;
        this.parallelism = parallelism;
    }

    public PageSource getSource() {
        return source;
    }

    /** Starts a scan of the changes after {@code cursor}, or of every document if it is null. */
    public PartitionScan startScan(int partition, @Nullable String cursor, @Nullable KeyPrefix keyPrefix) {
        return new PartitionScan(source.fetchPage(partition, cursor, keyPrefix), nextCursor -> {
            PartitionPage page = source.fetchPage(partition, nextCursor, keyPrefix);
            positionsByPartition.put(partition, page.nextPosition());
            return page;
        });
    }

    /** Adds one document to the count beside the progress bar. */
    public void countDocument() {
        documentCount.increment();
    }

    /** Returns the results in partition order. After a failure, the running tasks finish and no other starts. */
    public <T> List<T> processPartitions(String label, PartitionTask<T> task) {
        positionsByPartition.clear();
        documentCount.reset();
        var results = new ConcurrentSkipListMap<Integer, T>();
        var failure = new AtomicReference<@Nullable Throwable>();
        try (var progressBar = new ProgressBar();
                var executor = Executors.newFixedThreadPool(parallelism)) {
            shufflePartitions()
                    .forEach(partition -> executor.execute(() -> {
                        try {
                            if (failure.get() == null) {
                                results.put(partition, task.processPartition(partition));
                                positionsByPartition.put(partition, PartitionPage.END_POSITION);
                            }
                        } catch (IOException | RuntimeException | Error e) {
                            failure.compareAndSet(null, e);
                        }
                    }));
            executor.shutdown();
            while (!executor.awaitTermination(PROGRESS_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)) {
                progressBar.updateProgress(
                        positionsByPartition.values().stream()
                                .mapToLong(Long::longValue)
                                .sum(),
                        source.getPartitionCount() * PartitionPage.END_POSITION,
                        () -> "%s: %s documents".formatted(label, formatCount(documentCount.sum())));
            }
        } catch (InterruptedException e) {
            throw ToolException.fromInterruption(e);
        }
        Throwable cause = failure.get();
        if (cause != null) {
            throw cause instanceof RuntimeException unchecked ? unchecked : new CompletionException(cause);
        }
        return List.copyOf(results.values());
    }

    // Consecutive partitions share their nodes, so a pseudorandom order spreads the concurrent scans over the site.
    private List<Integer> shufflePartitions() {
        var partitions = new ArrayList<>(
                IntStream.range(0, source.getPartitionCount()).boxed().toList());
        Collections.shuffle(partitions, new SplittableRandom(0));
        return partitions;
    }
}
