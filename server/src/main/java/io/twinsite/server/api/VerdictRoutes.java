package io.twinsite.server.api;

import io.netty.handler.codec.http.HttpMethod;
import io.twinsite.model.Key;
import io.twinsite.model.Version;
import io.twinsite.partition.api.Verdict;
import io.twinsite.partition.api.WriteEvidence;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.ProblemCode;
import io.twinsite.protocol.http.VerdictResult;
import io.twinsite.server.NodeServices;
import io.twinsite.server.gateway.Blocking;
import io.twinsite.server.gateway.Deadline;
import io.twinsite.server.gateway.DocumentGateway;
import io.twinsite.server.gateway.LeaderRouter;
import io.twinsite.server.gateway.LocalReplicas;
import io.twinsite.server.gateway.Procedure;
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
    private static final long MIN_POLL_INTERVAL_MILLIS = 10;
    private static final long MAX_POLL_INTERVAL_MILLIS = 500;
    private static final LeaderRouter.Policy REMOTE_POLICY =
            new LeaderRouter.Policy(Duration.ZERO, Duration.ofSeconds(2), true);

    private final LeaderRouter router;
    private final DocumentGateway documents;
    private final Procedure<Write, WriteEvidence> evidenceProcedure;
    private final Procedure<Query, Verdict> verdictProcedure;

    record Write(Key key, Version version) {}

    record Query(Key key, Version version, long sourceSequence) {}

    VerdictRoutes(NodeServices services, LeaderRouter router, LocalReplicas replicas, DocumentGateway documents) {
        this.router = router;
        this.documents = documents;
        this.evidenceProcedure = new Procedure<>(
                services,
                "document.find_write_evidence",
                Write.class,
                WriteEvidence.class,
                write -> replicas.readLeader(
                        router.getPartition(write.key()),
                        replica -> replica.findWriteEvidence(write.key(), write.version())));
        this.verdictProcedure = new Procedure<>(
                services,
                "document.find_verdict",
                Query.class,
                Verdict.class,
                query -> replicas.queryLeader(
                        router.getPartition(query.key()),
                        queries -> queries.findVerdict(query.key(), query.version(), query.sourceSequence())));
    }

    List<Route> getRoutes() {
        return List.of(
                new Route(HttpMethod.GET, ApiPaths.VERDICT, Permission.READ, this::getVerdict, "timestamp", "wait"));
    }

    private ApiResponse getVerdict(ApiRequest request) {
        Parameters parameters = request.parameters();
        var version = new Version(parameters.getValue("timestamp", Long::parseLong), router.getLocalSite());
        var deadline = Deadline.fromNow(parameters.getDuration("wait", Duration.ZERO, MAX_WAIT));
        VerdictResult.Verdict verdict = switch (findVerdict(parameters.getKey(), version, deadline)) {
            case APPLIED -> VerdictResult.Verdict.APPLIED;
            case LOST -> VerdictResult.Verdict.LOST;
            case PENDING -> VerdictResult.Verdict.PENDING;
            case UNKNOWN ->
                throw new ApiException(
                        ProblemCode.PURGED,
                        "the verdict is unknown, because conflict records of that age were purged or lost: timestamp="
                                + version.timestamp());
            case NOT_RETAINED ->
                throw new ApiException(
                        ProblemCode.NOT_RETAINED,
                        "no conflict record has that timestamp, but this site no longer knows whether it issued it: timestamp="
                                + version.timestamp());
            case NOT_ISSUED ->
                throw new ApiException(
                        ProblemCode.NOT_FOUND,
                        "this site holds no such write: key=%s, timestamp=%d"
                                .formatted(parameters.getKey(), version.timestamp()));
        };
        return ApiResponse.ofJson(new VerdictResult(verdict));
    }

    private Verdict findVerdict(Key key, Version version, Deadline deadline) {
        WriteEvidence evidence = fetchEvidence(key, version);
        for (long intervalMillis = MIN_POLL_INTERVAL_MILLIS;
                ;
                intervalMillis = Math.min(2 * intervalMillis, MAX_POLL_INTERVAL_MILLIS)) {
            Verdict verdict =
                    evidence.decideVerdict(sourceSequence -> queryOtherSite(new Query(key, version, sourceSequence)));
            if (verdict != Verdict.PENDING || deadline.hasExpired()) {
                return verdict;
            }
            Blocking.sleepFor(Duration.ofMillis(intervalMillis));
            if (!evidence.targetVerified()) {
                evidence = fetchEvidence(key, version).mergeEarlier(evidence);
            }
        }
    }

    private WriteEvidence fetchEvidence(Key key, Version version) {
        // A linearizable read first, so that a deposed leader does not deny a write that its successor accepted.
        documents.inspectKey(version.site(), key);
        return router.callLeader(
                version.site(), key, evidenceProcedure, new Write(key, version), LeaderRouter.Policy.QUERY);
    }

    private Verdict queryOtherSite(Query query) {
        try {
            return router.callLeader(
                    router.getLocalSite().getPeer(), query.key(), verdictProcedure, query, REMOTE_POLICY);
        } catch (ApiException unreachable) {
            return Verdict.PENDING;
        }
    }
}
