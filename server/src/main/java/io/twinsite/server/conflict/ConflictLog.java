package io.twinsite.server.conflict;

import io.twinsite.model.ConflictRecord;
import io.twinsite.model.Site;
import io.twinsite.partition.api.ConflictFilter;
import io.twinsite.partition.api.PurgedRange;
import io.twinsite.protocol.http.ConflictPage;
import io.twinsite.protocol.http.ProblemCode;
import io.twinsite.protocol.http.PurgeResult;
import io.twinsite.server.conflict.NodeConflicts.FindQuery;
import io.twinsite.server.conflict.NodeConflicts.FindResult;
import io.twinsite.server.conflict.NodeConflicts.ListQuery;
import io.twinsite.server.conflict.NodeConflicts.ListResult;
import io.twinsite.server.conflict.NodeConflicts.PurgeCount;
import io.twinsite.server.conflict.NodeConflicts.PurgeHistory;
import io.twinsite.server.conflict.NodeConflicts.PurgeQuery;
import io.twinsite.server.conflict.NodeConflicts.Selection;
import io.twinsite.server.gateway.Blocking;
import io.twinsite.server.gateway.Deadline;
import io.twinsite.server.gateway.LeaderRouter;
import io.twinsite.server.gateway.LeaderRouter.Policy;
import io.twinsite.server.gateway.LeaderRouter.SiteResults;
import io.twinsite.server.gateway.LocalReplicas;
import io.twinsite.server.gateway.Procedure;
import io.twinsite.server.gateway.ReadBudget;
import io.twinsite.server.gateway.ReadBudget.Reservation;
import io.twinsite.server.http.ApiException;
import io.twinsite.server.node.NodeServices;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.ToIntFunction;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Queries and purges the conflict logs of both sites. */
public final class ConflictLog {
    private static final Policy PURGE_POLICY = new Policy(Policy.QUERY.retryTimeout(), Duration.ofMinutes(30), true);
    // One record holds up to 40 MiB, and other answers wait behind it on the link. A call still fails as soon as its
    // connection closes or its leader changes.
    private static final Policy CROSS_SITE_POLICY =
            new Policy(Policy.QUERY.retryTimeout(), ConflictPage.CROSS_SITE_TIMEOUT, true);
    private static final Duration MERGE_TIMEOUT = Duration.ofSeconds(1);
    private static final int MAX_CONCURRENT_MERGES = 4;
    private static final int MAX_CONCURRENT_BODY_READS = 64;
    private static final int SCAN_PAGE_RECORD_COUNT = 256;
    private static final int SCAN_THREADS_PER_SITE = 32;
    private static final int MAX_SCAN_SLICE_BYTES = 1 << 20;
    private static final int MAX_UNRESERVED_BYTES = 16 << 10;
    // An export cannot resume, and keeps its client waiting with padding.
    private static final Duration SCAN_MEMORY_TIMEOUT = Duration.ofMinutes(10);

    private final LeaderRouter router;
    // Exceeds the largest batch: its byte limit plus one record's two bodies.
    private final ReadBudget contentBudget = ReadBudget.createHeapShare("conflict records", 64 << 20);
    /** The part of {@link #contentBudget} that all exports together may hold. */
    private final ExportBudget scanShare =
            new ExportBudget(contentBudget.createHalfShare("the records of exports"), SCAN_MEMORY_TIMEOUT);

    private final ExportBudget scanBudget =
            new ExportBudget(ReadBudget.createHeapShare("conflict exports", 48 << 20), SCAN_MEMORY_TIMEOUT);
    private final Semaphore mergePermits = new Semaphore(MAX_CONCURRENT_MERGES, true);
    private final Procedure<ListQuery, ListResult> listProcedure;
    private final Procedure<FindQuery, FindResult> findProcedure;
    private final Procedure<PurgeQuery, PurgeCount> purgeProcedure;
    private final Procedure<Selection, PurgeHistory> purgeHistoryProcedure;

    /** One page of records; {@code nextCursor} is null on the last page. */
    public record Page(List<ConflictRecord> conflicts, byte @Nullable [] nextCursor) {}

    public ConflictLog(NodeServices services, LeaderRouter router, LocalReplicas replicas) {
        var local = new NodeConflicts(router, replicas);
        this.router = router;
        contentBudget.registerPool(services.portMemory(), "conflict_records");
        scanBudget.registerPool(services.portMemory(), "conflict_exports");
        listProcedure =
                new Procedure<>(services, "conflict.list", ListQuery.class, ListResult.class, local::listConflicts);
        findProcedure =
                new Procedure<>(services, "conflict.find", FindQuery.class, FindResult.class, local::findConflict);
        purgeProcedure =
                new Procedure<>(services, "conflict.purge", PurgeQuery.class, PurgeCount.class, local::purgeConflicts);
        purgeHistoryProcedure = new Procedure<>(
                services, "conflict.list_purges", Selection.class, PurgeHistory.class, local::listPurgedRanges);
    }

    /** Returns a reservation for the records of one read. The caller closes it once it has encoded them. */
    public Reservation openReservation() {
        return contentBudget.openReservation(ReadBudget.DEFAULT_TIMEOUT);
    }

    public Page readPage(ConflictQuery query, byte @Nullable [] cursor, int limit, Reservation reservation) {
        while (true) {
            var contentBytes = new AtomicInteger();
            ConflictBatch batch = tryMergeBatch(query, cursor, limit, Integer.MAX_VALUE, byteCount -> {
                contentBytes.set(byteCount);
                return byteCount <= MAX_UNRESERVED_BYTES || reservation.tryGrowTo(byteCount);
            });
            if (batch != null) {
                return new Page(loadOmittedBodies(batch.entries()), batch.nextCursor());
            }
            // The wait holds neither a merge permit nor the batch, so it delays no smaller query.
            reservation.growTo(contentBytes.get());
        }
    }

    /**
     * Passes every matching record to {@code consumer}, in no particular order, from several threads. Paging through the
     * merged log would read most records several times (journal/http-api.md).
     */
    public void scanConflicts(ConflictQuery query, Consumer<List<ConflictRecord>> consumer) {
        ExportBudget.Quota contentQuota = scanShare.createQuota();
        // One merged page completes a small result in one round trip, and finds the unreachable partitions.
        byte[] cursor = scanFirstPage(query, contentQuota, consumer);
        if (cursor != null) {
            ExportBudget.Quota inlineQuota = scanBudget.createQuota();
            Blocking.runConcurrently(
                    query.getSites(),
                    Site.values().length,
                    site -> Blocking.runConcurrently(
                            selectPartitions(query.getFilter()),
                            SCAN_THREADS_PER_SITE,
                            partition -> scanPartition(
                                    query, site, partition, cursor, inlineQuota, contentQuota, consumer)));
        }
    }

    /** Returns the record from {@code firstSite}'s log, or else from its peer's. */
    public ConflictRecord getConflict(Site firstSite, ConflictId id, Reservation reservation) {
        return findConflict(firstSite, id, reservation)
                .or(() -> findConflict(firstSite.getPeer(), id, reservation))
                .orElseThrow(() ->
                        new ApiException(ProblemCode.NOT_FOUND, "neither site holds the conflict record: id=" + id));
    }

    public Optional<ConflictRecord> findConflict(Site site, ConflictId id, Reservation reservation) {
        FindResult result = fetchRecord(site, id, MAX_UNRESERVED_BYTES);
        while (result.omittedBytes() > 0) {
            reservation.growTo(result.omittedBytes());
            result = fetchRecord(site, id, result.omittedBytes());
        }
        return Optional.ofNullable(result.conflict());
    }

    /** Removes the matching records, except those younger than {@code minAge} and those whose body is in transit. */
    public PurgeResult purgeConflicts(ConflictQuery query, Duration minAge) {
        Function<List<Integer>, PurgeQuery> argumentFactory =
                partitions -> new PurgeQuery(partitions, query.getFilter(), minAge.toMillis());
        List<PurgeCount> counts = Blocking.mapConcurrently(
                        query.getSites(),
                        site -> callSelectedLeaders(query, site, purgeProcedure, argumentFactory, PURGE_POLICY))
                .stream()
                .flatMap(List::stream)
                .toList();
        return new PurgeResult(
                counts.stream().mapToLong(PurgeCount::recordCount).sum(),
                counts.stream().mapToLong(PurgeCount::retainedCount).sum());
    }

    /** Returns the time ranges in which a purge at {@code site} may have removed records that match {@code query}. */
    public List<PurgedRange> listPurgedRanges(ConflictQuery query, Site site) {
        return NodeConflicts.mergeOverlappingRanges(callSelectedLeaders(
                        query,
                        site,
                        purgeHistoryProcedure,
                        partitions -> new Selection(partitions, query.getFilter()),
                        selectPolicy(site))
                .stream()
                .flatMap(history -> history.ranges().stream()));
    }

    /** Returns null unless {@code reserver} accepts the size of the batch's contents. */
    private @Nullable ConflictBatch tryMergeBatch(
            ConflictQuery query, byte @Nullable [] cursor, int limit, int maxContentBytes, IntPredicate reserver) {
        Blocking.acquireForClient(mergePermits, 1);
        try {
            List<Integer> partitions = selectPartitions(query.getFilter());
            var runs = Blocking.mapConcurrently(
                    query.getSites(), site -> readRuns(query, site, partitions, cursor, limit));
            var batch = ConflictMerger.mergeRuns(
                            runs.stream().flatMap(List::stream).toList(), limit, Deadline.fromNow(MERGE_TIMEOUT))
                    .splitByContentBytes(maxContentBytes)
                    .getFirst();
            return reserver.test(batch.countContentBytes()) ? batch : null;
        } finally {
            mergePermits.release();
        }
    }

    private FindResult fetchRecord(Site site, ConflictId id, int maxContentBytes) {
        return router.callLeader(
                site,
                id.key(),
                findProcedure,
                new FindQuery(id.key(), id.loserVersion(), maxContentBytes),
                selectPolicy(site));
    }

    private byte @Nullable [] scanFirstPage(
            ConflictQuery query, ExportBudget.Quota contentQuota, Consumer<List<ConflictRecord>> consumer) {
        // The first attempt reserves nothing, so a small export never waits for another.
        var requiredBytes = new AtomicInteger();
        while (true) {
            int reservedBytes = requiredBytes.get();
            try (var _ = contentQuota.reserveBytes(reservedBytes);
                    var reservation = contentBudget.openReservation(SCAN_MEMORY_TIMEOUT)) {
                reservation.growTo(reservedBytes);
                ConflictBatch batch =
                        tryMergeBatch(query, null, SCAN_PAGE_RECORD_COUNT, MAX_SCAN_SLICE_BYTES, byteCount -> {
                            requiredBytes.set(Math.max(byteCount, MAX_SCAN_SLICE_BYTES));
                            return byteCount <= Math.max(reservedBytes, MAX_UNRESERVED_BYTES);
                        });
                if (batch != null) {
                    consumer.accept(loadOmittedBodies(batch.entries()));
                    return batch.nextCursor();
                }
            }
        }
    }

    private void scanPartition(
            ConflictQuery query,
            Site site,
            int partition,
            byte[] firstCursor,
            ExportBudget.Quota inlineQuota,
            ExportBudget.Quota contentQuota,
            Consumer<List<ConflictRecord>> consumer) {
        for (byte[] cursor = firstCursor; cursor != null; ) {
            try (var inlineReservation =
                    inlineQuota.reserveBytes(InlineBudget.computeMaxBytes(SCAN_PAGE_RECORD_COUNT))) {
                List<ListResult> results =
                        readBatches(query, site, List.of(partition), cursor, _ -> SCAN_PAGE_RECORD_COUNT);
                if (results.isEmpty()) {
                    return;
                }
                ConflictBatch batch = results.getFirst().batch();
                inlineReservation.shrinkTo(batch.countInlineBytes());
                for (ConflictBatch slice : batch.splitByContentBytes(MAX_SCAN_SLICE_BYTES)) {
                    try (var _ = contentQuota.reserveBytes(slice.countContentBytes());
                            var contentReservation = contentBudget.openReservation(SCAN_MEMORY_TIMEOUT)) {
                        contentReservation.growTo(slice.countContentBytes());
                        consumer.accept(loadOmittedBodies(slice.entries()));
                    }
                }
                cursor = batch.nextCursor();
            }
        }
    }

    private List<ListResult> readBatches(
            ConflictQuery query,
            Site site,
            List<Integer> partitions,
            byte @Nullable [] cursor,
            ToIntFunction<List<Integer>> limitFunction) {
        SiteResults<ListResult> batches = router.callLeaders(
                site,
                query.excludeMissingPartitions(site, partitions),
                listProcedure,
                ledPartitions -> new ListQuery(
                        new Selection(ledPartitions, query.getFilter()),
                        cursor,
                        limitFunction.applyAsInt(ledPartitions)),
                selectPolicy(site));
        query.recordMissingPartitions(batches);
        batches.results().forEach(result -> query.recordLoss(site, result.lossMillis()));
        return batches.results();
    }

    private List<ConflictMerger.Run> readRuns(
            ConflictQuery query, Site site, List<Integer> partitions, byte @Nullable [] cursor, int limit) {
        // Either site may hold the whole page, and each further read costs a round trip.
        double totalPartitionCount = selectPartitions(query.getFilter()).size();
        ToIntFunction<List<Integer>> limitFunction =
                ledPartitions -> ConflictMerger.computeReadLimit(limit, ledPartitions.size() / totalPartitionCount);
        return readBatches(query, site, partitions, cursor, limitFunction).stream()
                .map(result -> new ConflictMerger.Run(
                        result.batch(), nextCursor -> readRuns(query, site, result.partitions(), nextCursor, limit)))
                .toList();
    }

    // A record that was purged since the merge is dropped.
    private List<ConflictRecord> loadOmittedBodies(List<ConflictBatch.Entry> entries) {
        Iterator<Optional<ConflictRecord>> loadedConflicts = entries.stream()
                .filter(ConflictBatch.Entry::lacksContent)
                .map(ConflictBatch.Entry::conflict)
                .gather(Gatherers.mapConcurrent(
                        MAX_CONCURRENT_BODY_READS,
                        conflict -> Optional.ofNullable(
                                fetchRecord(conflict.lostAt(), ConflictId.fromRecord(conflict), Integer.MAX_VALUE)
                                        .conflict())))
                .toList()
                .iterator();
        return entries.stream()
                .flatMap(entry -> entry.lacksContent() ? loadedConflicts.next().stream() : Stream.of(entry.conflict()))
                .toList();
    }

    private <A, R extends LeaderRouter.PartialResult> List<R> callSelectedLeaders(
            ConflictQuery query,
            Site site,
            Procedure<A, R> procedure,
            Function<List<Integer>, A> argumentFactory,
            Policy policy) {
        List<Integer> partitions = query.excludeMissingPartitions(site, selectPartitions(query.getFilter()));
        SiteResults<R> results = router.callLeaders(site, partitions, procedure, argumentFactory, policy);
        query.recordMissingPartitions(results);
        return results.results();
    }

    private Policy selectPolicy(Site site) {
        return site == router.getLocalSite() ? Policy.QUERY : CROSS_SITE_POLICY;
    }

    private List<Integer> selectPartitions(ConflictFilter filter) {
        return filter.key() == null ? router.getAllPartitions() : List.of(router.getPartition(filter.key()));
    }
}
