package io.twinsite.tools.scan;

import static io.twinsite.tools.terminal.Quantities.formatCount;

import io.twinsite.model.KeyPrefix;
import io.twinsite.protocol.scan.PartitionPage;
import io.twinsite.protocol.scan.RecordPage;
import io.twinsite.tools.Share;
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
import org.jspecify.annotations.Nullable;

/** Runs a task for each partition of a site on a fixed number of threads, and shows the progress of their scans. */
public final class SiteScanner {
    private static final long PROGRESS_INTERVAL_MILLIS = 100;

    private final PageSource source;
    private final int parallelism;
    private final Share share;
    private final Dictionaries dictionaries = new Dictionaries();
    private final Map<Integer, Long> positionsByPartition = new ConcurrentHashMap<>();
    private final LongAdder documentCount = new LongAdder();

    /** The work on one partition. */
    @FunctionalInterface
    public interface PartitionTask<T> {
        T processPartition(int partition) throws IOException;
    }

    public SiteScanner(PageSource source, int parallelism) {
        this(source, parallelism, Share.WHOLE);
    }

    /** Processes only the partitions of {@code share}. */
    public SiteScanner(PageSource source, int parallelism, Share share) {
        this.share = share;
        this.source = source;
        this.parallelism = parallelism;
    }

    public PageSource getSource() {
        return source;
    }

    public Share getShare() {
        return share;
    }

    /** Returns a scanner of all partitions. */
    public SiteScanner withoutShare() {
        return new SiteScanner(source, parallelism);
    }

    public List<Integer> listPartitions() {
        return share.selectItems(source.getPartitionCount()).boxed().toList();
    }

    /** Returns the dictionaries of all pages so far. */
    public Dictionaries getDictionaries() {
        return dictionaries;
    }

    public PartitionScan startScan(int partition, @Nullable KeyPrefix keyPrefix) {
        return new PartitionScan((cursor, query) -> {
            RecordPage page =
                    source.fetchPage(partition, cursor, keyPrefix, query.withDictionaryIds(dictionaries.getIds()));
            page.dictionaries().forEach(dictionaries::addDictionary);
            positionsByPartition.put(partition, page.nextPosition());
            return page;
        });
    }

    /** Adds to the count beside the progress bar. */
    public void countDocuments(long count) {
        documentCount.add(count);
    }

    /** Returns the results in partition order. After a failure, the running tasks finish and no other starts. */
    public <T> List<T> processPartitions(String label, PartitionTask<T> task) {
        positionsByPartition.clear();
        documentCount.reset();
        var results = new ConcurrentSkipListMap<Integer, T>();
        List<Integer> partitions = shufflePartitions();
        var failure = new AtomicReference<@Nullable Throwable>();
        try (var progressBar = new ProgressBar();
                var executor = Executors.newFixedThreadPool(parallelism)) {
            partitions.forEach(partition -> executor.execute(() -> {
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
                        partitions.size() * PartitionPage.END_POSITION,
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
        var partitions = new ArrayList<>(listPartitions());
        Collections.shuffle(partitions, new SplittableRandom(0));
        return partitions;
    }
}
