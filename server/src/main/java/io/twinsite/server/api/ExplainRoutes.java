package io.twinsite.server.api;

import io.netty.handler.codec.http.HttpMethod;
import io.twinsite.model.HybridClock;
import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.partition.api.ConflictFilter;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.Explanation;
import io.twinsite.protocol.http.Explanation.SiteView;
import io.twinsite.protocol.http.MetadataJson;
import io.twinsite.server.conflict.ConflictLog;
import io.twinsite.server.conflict.ConflictQuery;
import io.twinsite.server.gateway.DocumentGateway;
import io.twinsite.server.gateway.LeaderRouter;
import io.twinsite.server.gateway.ReadBudget.Reservation;
import io.twinsite.server.http.ApiException;
import io.twinsite.server.http.ApiRequest;
import io.twinsite.server.http.ApiResponse;
import io.twinsite.server.http.Route;
import io.twinsite.server.security.Permission;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;

/** The endpoint that shows one key's state at both sites. */
final class ExplainRoutes {
    private static final int MAX_SHOWN_CONFLICTS = 20;
    private static final int MAX_SCANNED_CONFLICTS = 1000;

    private final LeaderRouter router;
    private final DocumentGateway documents;
    private final ConflictLog conflictLog;

    ExplainRoutes(LeaderRouter router, DocumentGateway documents, ConflictLog conflictLog) {
        this.router = router;
        this.documents = documents;
        this.conflictLog = conflictLog;
    }

    List<Route> getRoutes() {
        return List.of(
                new Route(HttpMethod.GET, ApiPaths.EXPLAIN, Permission.READ, this::explainKey, "omit_conflicts"));
    }

    private ApiResponse explainKey(ApiRequest request) {
        try (var reservation = conflictLog.openReservation()) {
            return explainKey(request, reservation);
        }
    }

    private ApiResponse explainKey(ApiRequest request, Reservation reservation) {
        Key key = request.parameters().getKey();
        var notes = new ArrayList<String>();
        var views = new EnumMap<Site, SiteView>(Site.class);
        for (Site site : Site.values()) {
            try {
                views.put(site, toSiteView(documents.inspectKey(site, key)));
            } catch (ApiException failure) {
                notes.add("%s is unreachable (%s)".formatted(site.getName(), failure.getDetail()));
            }
        }
        var query = new ConflictQuery(
                ConflictFilter.ofKey(key),
                request.parameters().getFlag("omit_conflicts") ? List.of() : List.copyOf(views.keySet()));
        ConflictLog.Page page = conflictLog.readPage(query, null, MAX_SCANNED_CONFLICTS, reservation);
        notes.addAll(query.getNotes());
        if (page.nextCursor() != null) {
            notes.add("newer conflict records than those shown may exist; list the key's conflicts to see all");
        } else if (page.conflicts().size() > MAX_SHOWN_CONFLICTS) {
            notes.add("only the newest conflict records are shown: conflict_count="
                    + page.conflicts().size());
        }
        var conflicts = page.conflicts().reversed().stream()
                .limit(MAX_SHOWN_CONFLICTS)
                .map(JsonViews::toConflictJson)
                .toList();
        List<SiteView> sites = List.copyOf(views.values());
        return ApiResponse.ofJson(new Explanation(
                key.getCollection().formatUnlessDefault(),
                key.decodeText(),
                router.getPartition(key),
                summarizeSites(sites),
                sites,
                conflicts,
                notes));
    }

    private static SiteView toSiteView(DocumentGateway.KeyState state) {
        MetadataJson metadata = state.found() == null ? null : JsonViews.toMetadataJson(state.found());
        return new SiteView(
                state.leader().site().getName(),
                state.leader().toString(),
                metadata,
                metadata == null
                        ? null
                        : JsonViews.formatTime(
                                HybridClock.toEpochMillis(metadata.version().timestamp())),
                state.lock().remainingMillis(),
                state.lock().queuedLocalWrites() + state.lock().queuedReplicatedWrites(),
                state.lock().queuedReplicatedWrites());
    }

    private static String summarizeSites(List<SiteView> sites) {
        if (sites.size() < Site.values().length) {
            return "The sites cannot be compared, because one is unreachable.";
        }
        List<SiteView> sortedSites = sites.stream()
                .sorted(Comparator.comparing(ExplainRoutes::getVersion))
                .toList();
        SiteView older = sortedSites.getFirst();
        SiteView newer = sortedSites.getLast();
        MetadataJson metadata = newer.metadata();
        if (metadata == null) {
            return "Neither site holds this key.";
        }
        String write = "the %s made at %s at %s"
                .formatted(describeWrite(metadata), metadata.version().site(), newer.writtenAt());
        if (getVersion(older).equals(getVersion(newer))) {
            return "Both sites hold %s.".formatted(write);
        }
        String reason = older.queuedWriteCount() > 0
                ? "where writes are queued behind a lock"
                : "which holds an older version or none";
        return "The sites differ: %s is not applied at %s, %s.".formatted(write, older.site(), reason);
    }

    private static String describeWrite(MetadataJson metadata) {
        if (!metadata.deleted()) {
            return "write";
        }
        return metadata.expiresAt() == null ? "delete" : "expired write";
    }

    private static Version getVersion(SiteView view) {
        MetadataJson metadata = view.metadata();
        return metadata == null
                ? Version.NONE
                : new Version(
                        metadata.version().timestamp(),
                        Site.fromName(metadata.version().site()));
    }
}
