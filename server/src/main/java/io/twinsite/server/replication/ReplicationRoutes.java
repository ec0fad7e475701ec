package io.twinsite.server.replication;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;

import io.twinsite.model.Site;
import io.twinsite.model.StreamControls;
import io.twinsite.partition.api.RecoveryState;
import io.twinsite.protocol.config.Bandwidth;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.ProblemCode;
import io.twinsite.protocol.http.RecoveryProgress;
import io.twinsite.protocol.http.ReplicationControlResult;
import io.twinsite.server.gateway.LeaderRouter;
import io.twinsite.server.gateway.LeaderRouter.SiteResults;
import io.twinsite.server.gateway.LocalReplicas;
import io.twinsite.server.http.ApiException;
import io.twinsite.server.http.ApiRequest;
import io.twinsite.server.http.ApiResponse;
import io.twinsite.server.http.Route;
import io.twinsite.server.node.NodeServices;
import io.twinsite.server.replication.StreamCommands.Action;
import io.twinsite.server.replication.StreamCommands.StreamReport;
import io.twinsite.server.replication.StreamCommands.StreamSummary;
import io.twinsite.server.security.Permission;
import java.util.List;
import java.util.function.Predicate;

/** Controls the streams that leave this site, and how this site takes its documents from the other. */
public final class ReplicationRoutes {
    private final Site site;
    private final int partitionCount;
    private final StreamCommands commands;
    private final Runnable emptyGroupStarter;

    /** {@code emptyGroupStarter} lets empty partitions elect leaders without the other site. */
    public ReplicationRoutes(
            NodeServices services, LeaderRouter router, LocalReplicas replicas, Runnable emptyGroupStarter) {
        this.emptyGroupStarter = emptyGroupStarter;
        this.site = services.self().site();
        this.partitionCount = services.config().partitionCount();
        this.commands = new StreamCommands(services, router, replicas);
    }

    public List<Route> getRoutes() {
        return List.of(
                createActionRoute(ApiPaths.REPLICATION_PAUSE, Action.PAUSE),
                createActionRoute(ApiPaths.REPLICATION_RESUME, Action.RESUME),
                createActionRoute(ApiPaths.REPLICATION_REWIND, Action.REWIND),
                new Route(POST, ApiPaths.REPLICATION_LIMIT, Permission.ADMINISTER, this::limitBandwidth, "bandwidth"),
                new Route(POST, ApiPaths.SITE_REBUILD, Permission.ADMINISTER, this::rebuildSite, "site"),
                new Route(POST, ApiPaths.SITE_SERVE_EMPTY, Permission.ADMINISTER, this::serveEmpty, "site"),
                new Route(GET, ApiPaths.SITE_RECOVERY, Permission.READ, _ -> ApiResponse.ofJson(readProgress())));
    }

    private Route createActionRoute(String path, Action action) {
        return new Route(POST, path, Permission.ADMINISTER, _ -> executeCommand(action, StreamControls.UNLIMITED));
    }

    private ApiResponse limitBandwidth(ApiRequest request) {
        long bytesPerSecond = request.parameters()
                .getValue(
                        "bandwidth",
                        text -> text.equals(ReplicationControlResult.NO_LIMIT)
                                ? StreamControls.UNLIMITED
                                : Bandwidth.parse(text).getBytesPerSecond());
        return executeCommand(Action.LIMIT, bytesPerSecond);
    }

    private ApiResponse rebuildSite(ApiRequest request) {
        request.requireSite(site);
        for (Site checkedSite : List.of(site, site.getPeer())) {
            SiteResults<StreamReport> reports = commands.collectReports(checkedSite);
            requireComplete(reports, ProblemCode.UNAVAILABLE, "a rebuild needs every partition of both sites");
            int pausedCount = countStreams(reports, StreamSummary::paused);
            if (pausedCount > 0) {
                throw new ApiException(
                        ProblemCode.INVALID_STATE,
                        "a rebuild needs replication to be resumed: site=%s, paused_partition_count=%d"
                                .formatted(checkedSite.getName(), pausedCount));
            }
            int fullCount = countStreams(reports, StreamCommands.StreamSummary::diskFull);
            if (checkedSite == site && fullCount > 0) {
                throw new ApiException(
                        ProblemCode.INVALID_STATE,
                        "a rebuild needs disk space at the rebuilt site; delete data or add space: site=%s, full_partition_count=%d"
                                .formatted(site.getName(), fullCount));
            }
        }
        return executeCommand(Action.REBUILD, StreamControls.UNLIMITED);
    }

    private ApiResponse serveEmpty(ApiRequest request) {
        request.requireSite(site);
        emptyGroupStarter.run();
        return executeCommand(Action.SERVE_EMPTY, StreamControls.UNLIMITED);
    }

    private ApiResponse executeCommand(Action action, long bytesPerSecond) {
        requireComplete(
                commands.executeCommand(action, bytesPerSecond),
                ProblemCode.AMBIGUOUS,
                "some partitions did not take the command; repeat it");
        return ApiResponse.ofJson(new ReplicationControlResult(site.getName(), partitionCount));
    }

    private RecoveryProgress readProgress() {
        SiteResults<StreamReport> reports = commands.collectReports(site);
        return new RecoveryProgress(
                site.getName(),
                partitionCount,
                countStreams(reports, stream -> stream.recoveryState() == RecoveryState.REBUILDING),
                countStreams(reports, stream -> stream.recoveryState() == RecoveryState.RECOVERING),
                countStreams(reports, stream -> stream.recoveryState() == RecoveryState.ASSISTING),
                reports.missingPartitions().size());
    }

    private static int countStreams(SiteResults<StreamReport> reports, Predicate<StreamSummary> filter) {
        return (int) reports.results().stream()
                .flatMap(report -> report.streams().stream())
                .filter(filter)
                .count();
    }

    private static void requireComplete(SiteResults<?> results, ProblemCode code, String consequence) {
        results.describeMissingPartitions().ifPresent(description -> {
            throw new ApiException(code, consequence + ": " + description);
        });
    }
}
