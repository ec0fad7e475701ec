package io.twinsite.server.scan;

import io.twinsite.model.Key;
import io.twinsite.model.KeyPrefix;
import io.twinsite.partition.api.ChangeCursor;
import io.twinsite.partition.api.PartitionQueries;
import io.twinsite.protocol.http.ProblemCode;
import io.twinsite.protocol.scan.RecordQuery;
import io.twinsite.server.gateway.Deadline;
import io.twinsite.server.gateway.DocumentGateway;
import io.twinsite.server.gateway.LocalReplicas;
import io.twinsite.server.http.ApiException;
import io.twinsite.storage.ScanOrder;
import java.time.Duration;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** Builds one page at the leader, in short steps on its shard, and checks that they all belong to one history. */
final class PageScanner {
    static final int TARGET_PAGE_BYTES = 1 << 20;

    private static final Duration MAX_PAGE_DURATION = Duration.ofSeconds(2);

    private final LocalReplicas replicas;
    private final DocumentGateway gateway;
    private final String cursorPrefix;
    private final Query query;
    private final PageEncoder encoder;

    /**
     * The parameters of one page.
     *
     * @param barrierKey any key of {@code partition}
     * @param cursorPrefix identifies the cluster, site and partition that issued {@code cursor}
     * @param limit the number of scanned documents after which a page of release 0.3.0 ends
     * @param recordQuery the encoded {@link RecordQuery}, or null for a page of release 0.3.0
     */
    record Query(
            int partition,
            Key barrierKey,
            String cursorPrefix,
            ChangeCursor cursor,
            @Nullable KeyPrefix keyPrefix,
            int limit,
            byte @Nullable [] recordQuery) {}

    /** {@code page} is null if the cursor has expired. */
    record Result(byte @Nullable [] page) {}

    private record Step(long nextPosition, boolean isExpired, boolean hasLostHistory) {}

    PageScanner(LocalReplicas replicas, DocumentGateway gateway, String cursorPrefix, Query query) {
        this.replicas = replicas;
        this.gateway = gateway;
        this.cursorPrefix = cursorPrefix;
        this.query = query;
        byte[] recordQuery = query.recordQuery();
        this.encoder = recordQuery == null
                ? new ReleasedPageEncoder(query)
                : new RecordPageEncoder(query.partition(), query.keyPrefix(), RecordQuery.fromBytes(recordQuery));
    }

    Result scanPage() {
        // A linearizable read proves that this replica holds every acknowledged write.
        var _ = gateway.readMetadataLocally(query.barrierKey());
        ChangeCursor cursor = query.cursor();
        boolean isFirstScan = cursor.equals(ChangeCursor.START);
        if (!isFirstScan && !query.cursorPrefix().equals(cursorPrefix)) {
            return new Result(null);
        }
        ChangeCursor endCursor = replicas.queryLeader(query.partition(), PartitionQueries::getEndCursor);
        long startSequence = cursor.isScanning() ? cursor.scanEndSequence() : endCursor.sequence();
        // Stamping precedes the validation, so that a recovery between the two cannot renew an expired cursor.
        ChangeCursor startCursor =
                cursor.isScanning() ? stampCursor(ChangeCursor.ofSequence(startSequence)) : endCursor;
        if (!(isFirstScan || cursor.equals(stampCursor(cursor)))
                || Math.max(startSequence, cursor.sequence()) > endCursor.sequence()) {
            return new Result(null);
        }
        long position = cursor.isScanning() ? HexFormat.fromHexDigitsToLong(cursor.scanPosition()) : ScanOrder.START;
        var deadline = Deadline.fromNow(MAX_PAGE_DURATION);
        boolean hasRoom;
        do {
            Step step = readStep(position, startCursor);
            if (step.isExpired()) {
                return new Result(null);
            }
            // If the partition was empty when the scan started, a cursor cannot express the scan.
            position = startSequence == 0 ? ScanOrder.END : step.nextPosition();
            hasRoom = startSequence > 0 && encoder.finishStep(position);
        } while (position != ScanOrder.END && hasRoom && !deadline.hasExpired());
        ChangeCursor nextCursor = position == ScanOrder.END
                ? ChangeCursor.ofSequence(startSequence)
                : new ChangeCursor(
                        cursor.sequence(), startSequence, HexFormat.of().toHexDigits((int) position));
        return new Result(encoder.encodePage(
                startSequence, position, cursorPrefix + nextCursor.withStreamId(startCursor.streamId())));
    }

    private ChangeCursor stampCursor(ChangeCursor cursor) {
        return replicas.queryLeader(query.partition(), queries -> queries.stampCursor(cursor));
    }

    private Step readStep(long position, ChangeCursor startCursor) {
        Step step = replicas.scanLeader(query.partition(), replica -> {
            PartitionQueries queries = replica.getQueries();
            return new Step(
                    encoder.readStep(replica, position),
                    !startCursor.equals(queries.stampCursor(startCursor)),
                    queries.getStatus().recoveryState().hasLostHistory());
        });
        if (step.hasLostHistory()) {
            throw new ApiException(
                    ProblemCode.UNAVAILABLE,
                    "the partition lacks writes until it has merged with the other site: partition="
                            + query.partition());
        }
        return step;
    }
}
