package io.twinsite.server.conflict;

import io.twinsite.model.ConflictRecord;
import io.twinsite.model.Key;
import io.twinsite.model.Version;
import io.twinsite.partition.api.ConflictFilter;
import io.twinsite.partition.api.ConflictPage;
import io.twinsite.partition.api.PartitionQueries;
import io.twinsite.partition.api.PurgedRange;
import io.twinsite.partition.api.Response;
import io.twinsite.server.gateway.Blocking;
import io.twinsite.server.gateway.Deadline;
import io.twinsite.server.gateway.LeaderRouter;
import io.twinsite.server.gateway.LocalReplicas;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers conflict queries for the partitions that this node leads. */
final class NodeConflicts {
    private static final Duration MERGE_TIMEOUT = Duration.ofSeconds(1);

    private final LeaderRouter router;
    private final LocalReplicas replicas;

    record Selection(List<Integer> partitions, ConflictFilter filter) {}

    /** Extends the wire format of {@link Selection}. */
    record PurgeQuery(List<Integer> partitions, ConflictFilter filter, long minAgeMillis) {}

    record ListQuery(Selection selection, byte @Nullable [] cursor, int limit) {}

    /** {@code lossMillis} is the latest {@link PartitionQueries#getConflictLogLossMillis} of the partitions. */
    record ListResult(List<Integer> partitions, ConflictBatch batch, long lossMillis)
            implements LeaderRouter.PartialResult {}

    /** Extends the wire format of {@link ConflictId}. A {@code maxContentBytes} of 0 means no limit. */
    record FindQuery(Key key, Version loserVersion, int maxContentBytes) {}

    /** {@code conflict} is null if it is absent, or if {@code omittedBytes}, the size of its contents, exceeds the limit. */
    record FindResult(@Nullable ConflictRecord conflict, int omittedBytes) {}

    record PurgeCount(List<Integer> partitions, long recordCount, long retainedCount)
            implements LeaderRouter.PartialResult {}

    record PurgeHistory(List<Integer> partitions, List<PurgedRange> ranges) implements LeaderRouter.PartialResult {}

    NodeConflicts(LeaderRouter router, LocalReplicas replicas) {
        this.router = router;
        this.replicas = replicas;
    }

    ListResult listConflicts(ListQuery query) {
        List<Integer> partitions = query.selection().partitions();
        int readLimit = ConflictMerger.computeReadLimit(query.limit(), 1.0 / partitions.size());
        var lossMillis = new LongAccumulator(Math::max, 0);
        var runs = replicas.queryLeaders(replicas.confirmLeaders(partitions), (partition, queries) -> {
            lossMillis.accumulate(queries.getConflictLogLossMillis());
            return readRun(query, partition, queries, query.cursor(), readLimit);
        });
        var batch =
                ConflictMerger.mergeRuns(List.copyOf(runs.values()), query.limit(), Deadline.fromNow(MERGE_TIMEOUT));
        return new ListResult(List.copyOf(runs.keySet()), batch, lossMillis.get());
    }

    FindResult findConflict(FindQuery query) {
        int partition = router.getPartition(query.key());
        replicas.confirmLeaders(List.of(partition));
        return replicas.queryLeader(partition, queries -> {
            ConflictRecord conflict = queries.findConflict(query.key(), query.loserVersion());
            return conflict != null
                            && query.maxContentBytes() > 0
                            && conflict.getContentBytes() > query.maxContentBytes()
                    ? new FindResult(null, conflict.getContentBytes())
                    : new FindResult(conflict, 0);
        });
    }

    PurgeCount purgeConflicts(PurgeQuery query) {
        var responses = replicas.visitLeaders(query.partitions(), (_, replica) -> {
            var response = new CompletableFuture<Response>();
            replica.purgeConflicts(query.filter(), Duration.ofMillis(query.minAgeMillis()), response::complete);
            return response;
        });
        var purgedPartitions = new ArrayList<Integer>();
        long recordCount = 0;
        long retainedCount = 0;
        for (var response : responses.entrySet()) {
            if (Blocking.awaitResult(response.getValue()) instanceof Response.Purged purged) {
                purgedPartitions.add(response.getKey());
                recordCount += purged.recordCount();
                retainedCount += purged.retainedCount();
            }
        }
        return new PurgeCount(purgedPartitions, recordCount, retainedCount);
    }

    PurgeHistory listPurgedRanges(Selection selection) {
        var rangesByPartition = replicas.queryLeaders(
                replicas.confirmLeaders(selection.partitions()), (_, queries) -> queries.listPurgedRanges());
        var ranges = rangesByPartition.values().stream()
                .flatMap(List::stream)
                .filter(range -> range.sinceMillis() < selection.filter().untilMillis()
                        && range.untilMillis() > selection.filter().sinceMillis());
        return new PurgeHistory(List.copyOf(rangesByPartition.keySet()), mergeOverlappingRanges(ranges));
    }

    static List<PurgedRange> mergeOverlappingRanges(Stream<PurgedRange> ranges) {
        var merged = new ArrayList<PurgedRange>();
        ranges.sorted(Comparator.comparingLong(PurgedRange::sinceMillis)).forEach(range -> {
            if (merged.isEmpty() || merged.getLast().untilMillis() < range.sinceMillis()) {
                merged.add(range);
            } else {
                PurgedRange previous = merged.removeLast();
                merged.add(new PurgedRange(
                        previous.sinceMillis(),
                        Math.max(previous.untilMillis(), range.untilMillis()),
                        previous.recordCount() + range.recordCount()));
            }
        });
        return merged;
    }

    // The limit doubles with each read, so a partition that holds most of the records takes O(log limit) reads.
    private ConflictMerger.Run readRun(
            ListQuery query, int partition, PartitionQueries queries, byte @Nullable [] cursor, int readLimit) {
        ConflictPage page = queries.listConflicts(query.selection().filter(), cursor, readLimit);
        int nextLimit = Math.min(query.limit(), 2 * readLimit);
        return new ConflictMerger.Run(
                omitLargeBodies(page),
                nextCursor -> Collections.singletonList(replicas.queryLeader(
                        partition, nextQueries -> readRun(query, partition, nextQueries, nextCursor, nextLimit))));
    }

    private static ConflictBatch omitLargeBodies(ConflictPage page) {
        var entries = new ArrayList<ConflictBatch.Entry>();
        var budget = new InlineBudget(page.items().size());
        for (ConflictPage.Item item : page.items()) {
            ConflictRecord conflict = item.conflict();
            entries.add(new ConflictBatch.Entry(
                    item.position(),
                    budget.tryCharge(conflict) ? conflict : conflict.omitContents(),
                    conflict.getContentBytes()));
        }
        return new ConflictBatch(entries, page.nextCursor());
    }
}
