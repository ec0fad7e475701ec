package io.twinsite.server.scan;

import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.twinsite.model.Key;
import io.twinsite.model.Limits;
import io.twinsite.model.MalformedDataException;
import io.twinsite.partition.api.ChangeCursor;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.ProblemCode;
import io.twinsite.protocol.scan.RecordQuery;
import io.twinsite.server.gateway.DocumentGateway;
import io.twinsite.server.gateway.LeaderRouter;
import io.twinsite.server.gateway.LocalReplicas;
import io.twinsite.server.gateway.Procedure;
import io.twinsite.server.gateway.ReadBudget;
import io.twinsite.server.http.ApiException;
import io.twinsite.server.http.ApiRequest;
import io.twinsite.server.http.ApiResponse;
import io.twinsite.server.http.Parameters;
import io.twinsite.server.http.Route;
import io.twinsite.server.node.NodeServices;
import io.twinsite.server.security.Permission;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The endpoints that return one page of a partition's documents. */
public final class ScanRoutes {
    private static final int MAX_SCANNED_COUNT = 100_000;
    private static final LeaderRouter.Policy POLICY =
            new LeaderRouter.Policy(Duration.ofSeconds(5), Duration.ofSeconds(30), true);

    // A page's target size plus its last document.
    private static final int MAX_PAGE_BYTES = Limits.MAX_BODY_BYTES + (1 << 20);

    private final ReadBudget budget = ReadBudget.createHeapShare("scans", 3 * MAX_PAGE_BYTES);
    private final LeaderRouter router;
    private final int partitionCount;
    private final Procedure<PageScanner.Query, PageScanner.Result> procedure;

    public ScanRoutes(NodeServices services, LeaderRouter router, LocalReplicas replicas, DocumentGateway documents) {
        this.router = router;
        budget.registerPool(services.portMemory(), "scans");
        this.partitionCount = services.config().partitionCount();
        String cursorPrefix = "%s.%s.%d."
                .formatted(services.config().clusterId(), router.getLocalSite().getName(), partitionCount);
        this.procedure = new Procedure<>(
                services,
                "partition.scan",
                PageScanner.Query.class,
                PageScanner.Result.class,
                query ->
                        new PageScanner(replicas, documents, cursorPrefix + query.partition() + ":", query).scanPage());
    }

    public List<Route> getRoutes() {
        return List.of(
                new Route(
                        HttpMethod.GET,
                        ApiPaths.PARTITION_SCAN,
                        Permission.READ,
                        request -> scanPartition(request, null),
                        "cursor",
                        Parameters.COLLECTION,
                        "key_prefix",
                        "limit"),
                new Route(
                                HttpMethod.POST,
                                ApiPaths.PARTITION_RECORDS,
                                Permission.READ,
                                this::scanRecords,
                                "cursor",
                                Parameters.COLLECTION,
                                "key_prefix")
                        .withMaxBodyBytes(RecordQuery.MAX_BYTES));
    }

    private ApiResponse scanRecords(ApiRequest request) {
        try {
            var _ = RecordQuery.fromBytes(request.body());
        } catch (MalformedDataException e) {
            throw ApiException.ofInvalidRequest("body is not a record query: " + e.getMessage());
        }
        return scanPartition(request, request.body());
    }

    private ApiResponse scanPartition(ApiRequest request, byte @Nullable [] recordQuery) {
        Parameters parameters = request.parameters();
        int partition = parameters.getValue("partition", Integer::parseInt);
        if (partition < 0 || partition >= partitionCount) {
            throw ApiException.ofInvalidRequest(
                    "partition must be in [0, %d]: partition=%d".formatted(partitionCount - 1, partition));
        }
        String cursor = parameters.findValue("cursor", Function.identity()).orElse("0");
        int prefixLength = cursor.lastIndexOf(':') + 1;
        var query = new PageScanner.Query(
                partition,
                findKeyInPartition(partition),
                cursor.substring(0, prefixLength),
                Parameters.parseValue("cursor", cursor.substring(prefixLength), ChangeCursor::parse),
                parameters.findKeyPrefix().orElse(null),
                parameters.getPositiveInt("limit", MAX_SCANNED_COUNT, MAX_SCANNED_COUNT),
                recordQuery);
        ReadBudget.Reservation reservation = budget.openReservation(ReadBudget.DEFAULT_TIMEOUT);
        try {
            reservation.growTo(MAX_PAGE_BYTES);
            byte[] page = router.callLeader(router.getLocalSite(), query.barrierKey(), procedure, query, POLICY)
                    .page();
            if (page == null) {
                throw new ApiException(
                        ProblemCode.CURSOR_EXPIRED,
                        "the cursor is from another partition, site or cluster, or precedes a recovery: cursor="
                                + cursor,
                        List.of(partition));
            }
            // The connection's budget never refuses the response to a POST.
            reservation.shrinkTo(recordQuery == null ? 0 : page.length);
            return ApiResponse.ofBytes(HttpHeaderValues.APPLICATION_OCTET_STREAM, page)
                    .withOnWritten(reservation::close);
        } catch (RuntimeException e) {
            reservation.close();
            throw e;
        }
    }

    private Key findKeyInPartition(int partition) {
        for (int index = 0; ; index++) {
            Key key = Key.of("read-barrier-" + index);
            if (router.getPartition(key) == partition) {
                return key;
            }
        }
    }
}
