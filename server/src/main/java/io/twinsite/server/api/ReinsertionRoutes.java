package io.twinsite.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.twinsite.model.AttributeRules;
import io.twinsite.model.Attributes;
import io.twinsite.model.ByteReader;
import io.twinsite.model.ConflictRecord;
import io.twinsite.model.Content;
import io.twinsite.model.Limits;
import io.twinsite.model.MalformedDataException;
import io.twinsite.model.Site;
import io.twinsite.partition.api.SalvagedItem;
import io.twinsite.protocol.http.ApiJson;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.ProblemCode;
import io.twinsite.protocol.scan.PartitionPage;
import io.twinsite.server.conflict.ConflictId;
import io.twinsite.server.gateway.Blocking;
import io.twinsite.server.gateway.Deadline;
import io.twinsite.server.gateway.Gateways;
import io.twinsite.server.http.ApiException;
import io.twinsite.server.http.ApiRequest;
import io.twinsite.server.http.ApiResponse;
import io.twinsite.server.http.Route;
import io.twinsite.server.security.Permission;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;

/** The endpoint that puts a backup's conflict records back into the logs that have lost them. */
final class ReinsertionRoutes {
    /** One record: its winner, and a loser that may be a request with its body in Base64 and its attributes escaped. */
    static final int MAX_REQUEST_BYTES = 3 * (Limits.MAX_BODY_BYTES + Limits.MAX_ATTRIBUTE_BYTES);

    private static final int MAX_RECORD_COUNT = 1000;
    private static final int MAX_CONCURRENT_CALLS = 64;
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(10);

    private final Gateways gateways;

    private record Destination(Site site, int partition) {}

    ReinsertionRoutes(Gateways gateways) {
        this.gateways = gateways;
    }

    List<Route> getRoutes() {
        return List.of(
                new Route(HttpMethod.POST, ApiPaths.CONFLICT_REINSERT, Permission.ADMINISTER, this::reinsertConflicts)
                        .withMaxBodyBytes(MAX_REQUEST_BYTES));
    }

    private ApiResponse reinsertConflicts(ApiRequest request) {
        var itemsByDestination = new HashMap<Destination, List<SalvagedItem>>();
        for (ConflictRecord conflict : decodeRecords(request.body())) {
            var destination =
                    new Destination(conflict.lostAt(), gateways.router().getPartition(conflict.key()));
            itemsByDestination
                    .computeIfAbsent(destination, _ -> new ArrayList<>())
                    .add(new SalvagedItem.Conflict(conflict));
        }
        var deadline = Deadline.fromNow(RETRY_TIMEOUT);
        Blocking.runConcurrently(
                itemsByDestination.entrySet(),
                MAX_CONCURRENT_CALLS,
                entry -> sendItems(entry.getKey(), entry.getValue(), deadline));
        return ApiResponse.ofStatus(HttpResponseStatus.NO_CONTENT);
    }

    private void sendItems(Destination destination, List<SalvagedItem> items, Deadline deadline) {
        while (true) {
            String cause = "the leader is merging, is overloaded, has a full disk or has not reached the other site";
            try {
                items.subList(0, gateways.reinsertions().reinsertItems(destination.site(), items))
                        .clear();
            } catch (ApiException failure) {
                cause = failure.getDetail();
            }
            if (items.isEmpty()) {
                return;
            }
            if (deadline.hasExpired()) {
                throw new ApiException(
                        ProblemCode.AMBIGUOUS,
                        "only some records were put back, and the request can be repeated: site=%s, partition=%d; %s"
                                .formatted(destination.site().getName(), destination.partition(), cause));
            }
            Blocking.sleepFor(RETRY_INTERVAL);
        }
    }

    static List<ConflictRecord> decodeRecords(byte[] body) {
        var conflicts = new ArrayList<ConflictRecord>();
        try {
            for (ByteReader reader = PartitionPage.createVersionedReader(body); reader.hasRemaining(); ) {
                if (conflicts.size() == MAX_RECORD_COUNT) {
                    throw new MalformedDataException("too many records: limit=" + MAX_RECORD_COUNT);
                }
                conflicts.add(ConflictRecord.readFrom(reader));
                validateRecord(conflicts.getLast());
            }
        } catch (MalformedDataException exception) {
            throw ApiException.ofInvalidRequest("conflict records are invalid: " + exception.getMessage());
        }
        return conflicts;
    }

    // A listing embeds attributes and requests as JSON, and no purge removes a record whose body is pending.
    private static void validateRecord(ConflictRecord conflict) {
        boolean isValid = isValidContent(conflict.loserContent())
                && isValidContent(conflict.winnerContent().content())
                && conflict.loserVersion().timestamp() > 0
                && conflict.bodyState() != ConflictRecord.BodyState.PENDING
                && (conflict.bodyState() != ConflictRecord.BodyState.NOT_EVALUATED
                        || isValidRequest(conflict.loserContent().body()));
        if (!isValid) {
            throw new MalformedDataException(
                    "expected a positive timestamp, and complete, uncompressed contents with JSON user attributes: id="
                            + ConflictId.fromRecord(conflict));
        }
    }

    // A body in Base64 can exceed the string length that AttributeRules accepts.
    private static boolean isValidRequest(byte[] json) {
        try {
            return !ApiJson.MAPPER.readTree(new String(json, UTF_8)).isMissingNode();
        } catch (JsonProcessingException | NumberFormatException _) {
            return false;
        }
    }

    private static boolean isValidContent(Content content) {
        return content.encoding() == Content.RAW
                && content.userAttributes().toMap().entrySet().stream()
                        .allMatch(attribute -> !Attributes.isLocalName(attribute.getKey())
                                && AttributeRules.isValidJson(attribute.getValue()));
    }
}
