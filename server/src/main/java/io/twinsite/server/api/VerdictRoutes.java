package io.twinsite.server.api;

import io.netty.handler.codec.http.HttpMethod;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.ProblemCode;
import io.twinsite.protocol.http.VerdictResult;
import io.twinsite.server.gateway.VerdictGateway;
import io.twinsite.server.http.ApiException;
import io.twinsite.server.http.ApiRequest;
import io.twinsite.server.http.ApiResponse;
import io.twinsite.server.http.Parameters;
import io.twinsite.server.http.Route;
import io.twinsite.server.security.Permission;
import java.time.Duration;
import java.util.List;

/** The endpoint that reports what became of one of this site's writes. */
final class VerdictRoutes {
    private static final Duration MAX_WAIT = Duration.ofMinutes(2);

    private final VerdictGateway verdicts;

    VerdictRoutes(VerdictGateway verdicts) {
        this.verdicts = verdicts;
    }

    List<Route> getRoutes() {
        return List.of(
                new Route(HttpMethod.GET, ApiPaths.VERDICT, Permission.READ, this::getVerdict, "timestamp", "wait"));
    }

    private ApiResponse getVerdict(ApiRequest request) {
        Parameters parameters = request.parameters();
        long timestamp = parameters.getValue("timestamp", Long::parseLong);
        Duration timeout = parameters.getDuration("wait", Duration.ZERO, MAX_WAIT);
        VerdictResult.Verdict verdict = switch (verdicts.findVerdict(parameters.getKey(), timestamp, timeout)) {
            case APPLIED -> VerdictResult.Verdict.APPLIED;
            case LOST -> VerdictResult.Verdict.LOST;
            case PENDING -> VerdictResult.Verdict.PENDING;
            case UNKNOWN ->
                throw new ApiException(
                        ProblemCode.PURGED,
                        "the verdict is unknown, because conflict records of that age were purged or lost: timestamp="
                                + timestamp);
            case NOT_RETAINED ->
                throw new ApiException(
                        ProblemCode.NOT_RETAINED,
                        "no conflict record has that timestamp, but this site no longer knows whether it issued it: timestamp="
                                + timestamp);
            case NOT_ISSUED ->
                throw new ApiException(
                        ProblemCode.NOT_FOUND,
                        "this site holds no such write: key=%s, timestamp=%d"
                                .formatted(parameters.getKey(), timestamp));
        };
        return ApiResponse.ofJson(new VerdictResult(verdict));
    }
}
