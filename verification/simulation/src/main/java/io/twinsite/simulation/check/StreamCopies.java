package io.twinsite.simulation.check;

import io.twinsite.model.Document;
import io.twinsite.model.Key;
import io.twinsite.model.Version;
import io.twinsite.partition.api.FailoverLog;
import io.twinsite.partition.api.PartitionQueries;
import io.twinsite.partition.feed.DocumentStream;
import io.twinsite.partition.feed.DocumentStream.Position;
import io.twinsite.simulation.cluster.GroupId;
import io.twinsite.simulation.cluster.Replica;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.storage.DamagedDocumentException;
import io.twinsite.storage.DamagedPartitionException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A slow DCP consumer, which often reconnects, ends with the partition's documents through every disaster. At an intact site,
 * it is rolled back only after a missed delete.
 */
final class StreamCopies implements Invariant {
    private static final int PAGE_BYTES = 2048;
    private static final int STEPS_PER_CONNECTION = 7;

    private final SimulatedCluster cluster;
    private final CommitHistory history;
    private final Map<GroupId, Consumer> consumers = new HashMap<>();

    private record Copy(Version version, long cas) {
        Copy(Document document) {
            this(document.metadata().version(), document.metadata().cas());
        }
    }

    private static final class Consumer {
        final Map<Key, Copy> copies = new HashMap<>();
        Position position = Position.START;
        int stepCount;
        long appliedIndex;

        @Nullable
        DocumentStream stream;
    }

    StreamCopies(SimulatedCluster cluster, CommitHistory history) {
        this.cluster = cluster;
        this.history = history;
    }

    @Override
    public void onTimeElapsed(long elapsedNanos) {
        for (var group : cluster.getGroups()) {
            Consumer consumer = getConsumer(group);
            if (++consumer.stepCount % STEPS_PER_CONNECTION == 0) {
                consumer.stream = null;
            }
            try {
                cluster.findLeader(group).ifPresent(this::readStep);
            } catch (DamagedDocumentException | DamagedPartitionException _) {
                cluster.getScheduler().addCoverage("dcp.damaged_pages", 1);
            }
        }
    }

    @Override
    public void onQuiescence() {
        for (var group : cluster.getGroups()) {
            Replica leader = cluster.findLeader(group).orElseThrow();
            getConsumer(group).stream = null;
            boolean hasMore;
            do {
                hasMore = readStep(leader);
            } while (hasMore);
            var expectedCopies = new HashMap<Key, Copy>();
            leader.listDocuments().stream()
                    .filter(document -> !document.metadata().deleted())
                    .forEach(document -> expectedCopies.put(document.key(), new Copy(document)));
            var copies = getConsumer(group).copies;
            Violation.checkThat(
                    copies.equals(expectedCopies), "a DCP stream omitted a change", leader, copies, expectedCopies);
        }
    }

    /** Returns whether more steps follow. */
    private boolean readStep(Replica leader) {
        Consumer consumer = getConsumer(leader.group());
        PartitionQueries queries = leader.getQueries();
        FailoverLog log = queries.getFailoverLog();
        DocumentStream stream = consumer.stream;
        if (history.isIntact(leader.group()) && leader.partition().getAppliedIndex() < consumer.appliedIndex) {
            // This leader is deposed. The server confirms its leadership before it asks for a rollback.
            return false;
        }
        consumer.appliedIndex = leader.partition().getAppliedIndex();
        if (stream == null || log.lastSequence() < consumer.position.snapshotEnd()) {
            if (!consumer.position.canResume(log, /* needsPurgedDeletes= */ true)) {
                rollBack(leader, consumer);
                return true;
            }
            stream = new DocumentStream(consumer.position, log, /* needsPurgedDeletes= */ true, _ -> true, _ -> true);
            consumer.stream = stream;
            consumer.position = stream.getPosition();
        }
        DocumentStream.Step step = stream.readStep(queries, Long.MAX_VALUE, PAGE_BYTES);
        if (step instanceof DocumentStream.LargeItem(long sizeBytes)) {
            step = stream.readStep(queries, Long.MAX_VALUE, sizeBytes);
        }
        stream.applyStep(step);
        switch (step) {
            case DocumentStream.Page page -> {
                applyPage(leader, consumer, page);
                consumer.position = stream.getPosition();
                return page.hasMore();
            }
            case DocumentStream.Interruption _ -> consumer.stream = null;
            case DocumentStream.BackfillStart _ -> cluster.getScheduler().addCoverage("dcp.backfills", 1);
            default -> {}
        }
        return true;
    }

    private static void applyPage(Replica leader, Consumer consumer, DocumentStream.Page page) {
        long sequence = consumer.position.sequence();
        for (var item : page.items()) {
            Violation.checkThat(item.sequence() > sequence, "DCP sequences must rise", leader, item, sequence);
            sequence = item.sequence();
            Document document = item.document();
            consumer.copies.compute(
                    document.key(), (_, _) -> document.metadata().deleted() ? null : new Copy(document));
        }
    }

    private void rollBack(Replica leader, Consumer consumer) {
        Violation.checkThat(
                !history.isIntact(leader.group())
                        || history.getLastDeleteSequence(leader.group()) > consumer.position.sequence(),
                "a DCP stream was rolled back although no delete follows it",
                leader,
                consumer.position,
                leader.getQueries().getFailoverLog());
        cluster.getScheduler().addCoverage("dcp.rollbacks", 1);
        consumers.remove(leader.group());
    }

    private Consumer getConsumer(GroupId group) {
        return consumers.computeIfAbsent(group, _ -> new Consumer());
    }
}
