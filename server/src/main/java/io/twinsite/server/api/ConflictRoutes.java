package io.twinsite.server.api;

import io.netty.handler.codec.http.HttpMethod;
import io.twinsite.model.ConflictRecord;
import io.twinsite.model.HybridClock;
import io.twinsite.model.Site;
import io.twinsite.partition.api.ConflictFilter;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.ConflictExportLine;
import io.twinsite.protocol.http.ConflictPage;
import io.twinsite.protocol.http.ProblemCode;
import io.twinsite.protocol.http.PurgeResult;
import io.twinsite.protocol.http.TimeBound;
import io.twinsite.server.conflict.ConflictCursor;
import io.twinsite.server.conflict.ConflictId;
import io.twinsite.server.conflict.ConflictLog;
import io.twinsite.server.conflict.ConflictQuery;
import io.twinsite.server.gateway.Blocking;
import io.twinsite.server.gateway.Deadline;
import io.twinsite.server.gateway.ReadBudget.Reservation;
import io.twinsite.server.http.ApiException;
import io.twinsite.server.http.ApiRequest;
import io.twinsite.server.http.ApiResponse;
import io.twinsite.server.http.Parameters;
import io.twinsite.server.http.Route;
import io.twinsite.server.security.Permission;
import io.twinsite.server.shard.ShardGroup;
import io.twinsite.shard.clock.SiteClock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** The endpoints that list, export and purge conflict records. */
final class ConflictRoutes {
    private static final String[] FILTER_PARAMETERS = {
        Parameters.COLLECTION, "key", "key_prefix", "origin", "since", "until", "scope"
    };

    /** Covers the age of clock samples, and the commit of a record after its detection. */
    private static final long UNTIL_MARGIN_MILLIS = 1000;

    /** Applies unless the skew bound needs a longer wait. */
    private static final Duration MAX_UNTIL_WAIT = Duration.ofSeconds(15);

    /** Added to twice the skew bound, which an export until the present time waits if a site's time is unknown. */
    private static final Duration UNTIL_WAIT_MARGIN = Duration.ofSeconds(5);

    private final Site localSite;
    private final ShardGroup shards;
    private final ConflictLog conflictLog;
    private final Duration clockSkewBound;

    ConflictRoutes(Site localSite, ShardGroup shards, ConflictLog conflictLog, Duration clockSkewBound) {
        this.clockSkewBound = clockSkewBound;
        this.localSite = localSite;
        this.shards = shards;
        this.conflictLog = conflictLog;
    }

    List<Route> getRoutes() {
        String[] listParameters = Stream.concat(Stream.of(FILTER_PARAMETERS), Stream.of("limit", "cursor"))
                .toArray(String[]::new);
        return List.of(
                new Route(HttpMethod.GET, ApiPaths.CONFLICTS, Permission.READ, this::listConflicts, listParameters),
                new Route(HttpMethod.GET, ApiPaths.CONFLICT, Permission.READ, this::getConflict),
                new Route(
                        HttpMethod.GET,
                        ApiPaths.CONFLICT_EXPORT,
                        Permission.READ,
                        this::exportConflicts,
                        FILTER_PARAMETERS),
                new Route(
                        HttpMethod.POST,
                        ApiPaths.CONFLICT_PURGE,
                        Permission.ADMINISTER,
                        this::purgeConflicts,
                        FILTER_PARAMETERS));
    }

    private ApiResponse listConflicts(ApiRequest request) {
        try (var reservation = conflictLog.openReservation()) {
            return listConflicts(request, reservation);
        }
    }

    private ApiResponse listConflicts(ApiRequest request, Reservation reservation) {
        Parameters parameters = request.parameters();
        ConflictQuery query = parseQuery(parameters, this::readRunningMillis, "all", "site");
        Optional<ConflictCursor> cursor = parameters.findValue("cursor", ConflictCursor::parse);
        ConflictLog.Page page = conflictLog.readPage(
                query,
                cursor.map(ConflictCursor::position).orElse(null),
                parameters.getPositiveInt("limit", ConflictPage.DEFAULT_LIMIT, ConflictPage.MAX_LIMIT),
                reservation);
        List<String> unreachableNotes = query.describeUnreachablePartitions();
        if (query.getSites().size() == 1 && !unreachableNotes.isEmpty()) {
            throw new ApiException(
                    ProblemCode.UNAVAILABLE, unreachableNotes.getFirst() + "; scope=all returns the reachable records");
        }
        var notes = new ArrayList<>(query.getNotes());
        boolean hasEarlierGap = cursor.filter(ConflictCursor::hasGap).isPresent();
        if (hasEarlierGap) {
            notes.add(ConflictCursor.GAP_NOTE);
        }
        return ApiResponse.ofJson(new ConflictPage(
                page.conflicts().stream().map(JsonViews::toConflictJson).toList(),
                page.nextCursor() == null
                        ? null
                        : new ConflictCursor(page.nextCursor(), hasEarlierGap || !unreachableNotes.isEmpty())
                                .toString(),
                notes));
    }

    private ApiResponse getConflict(ApiRequest request) {
        ConflictId id = request.parameters().getValue("id", ConflictId::parse);
        try (var reservation = conflictLog.openReservation()) {
            return ApiResponse.ofJson(JsonViews.toConflictJson(conflictLog.getConflict(localSite, id, reservation)));
        }
    }

    private ApiResponse exportConflicts(ApiRequest request) {
        ConflictQuery query = parseQuery(request.parameters(), this::readRunningMillis, "all", "site");
        Optional<Long> untilMillis = request.parameters()
                .findValue("until", TimeBound::parse)
                .filter(until -> !(until instanceof TimeBound.Age))
                .map(until -> until.toEpochMillis(this::readRunningMillis));
        return ApiResponse.ofJsonLines(stream -> {
            var isUntilPassed = new AtomicBoolean(true);
            untilMillis.ifPresent(millis -> stream.runWithPadding(() -> isUntilPassed.set(waitUntilPassed(millis))));
            var countsByBodyState = new EnumMap<ConflictRecord.BodyState, Long>(ConflictRecord.BodyState.class);
            stream.runWithPadding(() -> conflictLog.scanConflicts(query, conflicts -> {
                synchronized (stream) {
                    for (ConflictRecord conflict : conflicts) {
                        stream.writeLine(new ConflictExportLine(JsonViews.toConflictJson(conflict), null));
                        countsByBodyState.merge(conflict.bodyState(), 1L, Long::sum);
                    }
                    stream.flush();
                }
            }));
            stream.writeLine(
                    new ConflictExportLine(null, summarizeExport(query, countsByBodyState, isUntilPassed.get())));
        });
    }

    /**
     * Returns whether no site can date a further record before {@code untilMillis}, after a short wait if that suffices.
     * Otherwise a purge with the same bound could remove records that the export lacks.
     */
    private boolean waitUntilPassed(long untilMillis) {
        Duration maxWait = Collections.max(
                List.of(MAX_UNTIL_WAIT, clockSkewBound.multipliedBy(2).plus(UNTIL_WAIT_MARGIN)));
        var deadline = Deadline.fromNow(maxWait);
        while (true) {
            long slowerSiteMillis = readClockMillis(SiteClock::getPurgeNanos);
            // A leader dates records by its own clock, which can be behind its site's time by the bound.
            long passedMillis =
                    (slowerSiteMillis == 0 ? readRunningMillis() - clockSkewBound.toMillis() : slowerSiteMillis)
                            - clockSkewBound.toMillis()
                            - UNTIL_MARGIN_MILLIS;
            if (untilMillis <= passedMillis) {
                return true;
            }
            if (deadline.hasExpired() || untilMillis > passedMillis + maxWait.toMillis()) {
                return false;
            }
            Blocking.sleepFor(Duration.ofMillis(untilMillis - passedMillis));
        }
    }

    // Purged ranges are read last, so that they include a purge that ran during the export.
    private ConflictExportLine.Summary summarizeExport(
            ConflictQuery query, Map<ConflictRecord.BodyState, Long> countsByBodyState, boolean isUntilPassed) {
        var purgedRanges = new ArrayList<ConflictExportLine.PurgedRange>();
        for (Site site : query.getSites()) {
            conflictLog
                    .listPurgedRanges(query, site)
                    .forEach(range -> purgedRanges.add(new ConflictExportLine.PurgedRange(
                            site.getName(),
                            JsonViews.formatTime(range.sinceMillis()),
                            JsonViews.formatTime(range.untilMillis()),
                            range.recordCount())));
        }
        long pendingBodyCount = countsByBodyState.getOrDefault(ConflictRecord.BodyState.PENDING, 0L);
        var notes = new ArrayList<>(query.getNotes());
        if (pendingBodyCount > 0) {
            notes.add(
                    "losers' bodies have yet to cross the link; export again once the backlog has drained: pending_body_count="
                            + pendingBodyCount);
        }
        if (!isUntilPassed) {
            notes.add(
                    "until is ahead of a site's time, so further records can be detected before it; export again once it has passed");
        }
        return new ConflictExportLine.Summary(
                notes.isEmpty(),
                query.describeUnreachablePartitions().isEmpty(),
                countsByBodyState.values().stream().mapToLong(Long::longValue).sum(),
                countsByBodyState.getOrDefault(ConflictRecord.BodyState.DISCARDED, 0L),
                pendingBodyCount,
                purgedRanges,
                notes);
    }

    private ApiResponse purgeConflicts(ApiRequest request) {
        TimeBound until = request.parameters()
                .findValue("until", TimeBound::parse)
                .orElseThrow(() ->
                        ApiException.ofInvalidRequest("a purge needs the parameter until; until=0s purges up to now"));
        ConflictQuery query = parseQuery(request.parameters(), this::readPurgeMillis, "site", "all");
        PurgeResult result =
                conflictLog.purgeConflicts(query, until instanceof TimeBound.Age age ? age.duration() : Duration.ZERO);
        if (!query.getNotes().isEmpty()) {
            // Even a leader that did not answer may have removed records.
            throw new ApiException(
                    ProblemCode.AMBIGUOUS,
                    "the purge is incomplete and can be repeated: purged_count=%d; %s"
                            .formatted(result.purgedCount(), String.join("; ", query.getNotes())));
        }
        return ApiResponse.ofJson(result);
    }

    /** The first of {@code scopes} is the default. Ages count back from {@code nowMillis}. */
    private ConflictQuery parseQuery(Parameters parameters, LongSupplier nowMillis, String... scopes) {
        Function<String, Long> timeParser = text -> TimeBound.parse(text).toEpochMillis(nowMillis);
        var filter = new ConflictFilter(
                parameters.findKey("key").orElse(null),
                parameters.findKeyPrefix().orElse(null),
                parameters.findValue("origin", Site::fromName).orElse(null),
                parameters.findValue("since", timeParser).orElse(0L),
                parameters.findValue("until", timeParser).orElse(Long.MAX_VALUE));
        boolean includesBothSites = parameters.getChoice("scope", scopes).equals("all");
        return new ConflictQuery(filter, includesBothSites ? List.of(Site.values()) : List.of(localSite));
    }

    // The node's wall clock may be wrong; the running time follows the site's.
    private long readRunningMillis() {
        return readClockMillis(SiteClock::getNanos);
    }

    private long readPurgeMillis() {
        long purgeMillis = readClockMillis(SiteClock::getPurgeNanos);
        if (purgeMillis == 0) {
            throw new ApiException(
                    ProblemCode.INVALID_STATE,
                    "a purge by age needs both sites' times, but this site's clocks disagree or the other site's time"
                            + " is unknown; correct that, or pass an RFC 3339 time: site=" + localSite.getName());
        }
        return purgeMillis;
    }

    private long readClockMillis(ToLongFunction<SiteClock> nanosReader) {
        return HybridClock.toEpochMillis(
                Blocking.awaitResult(shards.callShard(0, shard -> nanosReader.applyAsLong(shard.getSiteClock()))));
    }
}
