package io.twinsite.audit.check;

import io.twinsite.audit.history.Change;
import io.twinsite.audit.history.Conflict;
import io.twinsite.audit.history.FeedExpiration;
import io.twinsite.audit.history.FeedRecord;
import io.twinsite.audit.history.FeedSettings;
import io.twinsite.audit.history.History;
import io.twinsite.audit.history.Operation;
import io.twinsite.audit.history.Request;
import io.twinsite.audit.history.Request.Condition;
import io.twinsite.audit.history.Request.Kind;
import io.twinsite.audit.history.Response;
import io.twinsite.audit.history.Response.Outcome;
import io.twinsite.audit.history.Site;
import io.twinsite.audit.history.Version;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Builds the history of one key. Each operation starts after the previous one has ended. */
final class HistoryBuilder {
    static final Duration RETENTION = Duration.ofSeconds(1);

    private static final String KEY = "pallet";

    private final List<Operation> operations = new ArrayList<>();
    private final List<Change> changes = new ArrayList<>();
    private final List<Conflict> conflicts = new ArrayList<>();
    private final Map<Site, Long> omittedBodyCounts = new EnumMap<>(Map.of(Site.EAST, 0L, Site.WEST, 0L));
    private final List<FeedExpiration> expirations = new ArrayList<>();
    private @Nullable FeedRecord pausedFeed;
    private long nowNanos;
    private long nodeFaultsStartNanos = Long.MAX_VALUE;
    private long convergedNanos = Long.MAX_VALUE;

    static Request createRequest(Kind kind, Site site, long argument) {
        return new Request(kind, site, KEY, argument);
    }

    /** Adds an acknowledged put whose value ID and CAS equal its timestamp. */
    HistoryBuilder addPut(Version version) {
        return addPut(version, Condition.NONE, 0);
    }

    HistoryBuilder addPut(Version version, Condition condition, long operand) {
        return addOperation(
                        createRequest(Kind.PUT, version.site(), version.timestamp())
                                .withCondition(condition, operand),
                        Response.createSuccess(version.timestamp(), version, 0))
                .addChange(version.site(), version);
    }

    HistoryBuilder addRead(Site site, Version version) {
        return addRead(site, Response.createSuccess(version.timestamp(), version, version.timestamp()));
    }

    HistoryBuilder addRead(Site site, Response response) {
        return addOperation(createRequest(Kind.INSPECT, site, 0), response);
    }

    HistoryBuilder addOperation(Request request, Outcome outcome) {
        return addOperation(request, new Response(outcome, ""));
    }

    HistoryBuilder addOperation(Request request, Response response) {
        return addOperation(request, response, Duration.ofMillis(1));
    }

    HistoryBuilder addOperation(Request request, Response response, Duration latency) {
        operations.add(new Operation("test", nowNanos + 1, nowNanos + latency.toNanos(), request, response));
        nowNanos += latency.toNanos();
        return this;
    }

    HistoryBuilder addChange(Site site, Version version) {
        return addChange(site, Kind.PUT, version);
    }

    HistoryBuilder addChange(Site site, Kind kind, Version version) {
        return addChange(site, kind, version, version.timestamp());
    }

    HistoryBuilder addChange(Site site, Kind kind, Version version, long cas) {
        changes.add(new Change(site, KEY, kind, version, cas, 0, "0." + cas, (int) expirations.stream()
                .filter(expiration -> expiration.site() == site)
                .count()));
        return this;
    }

    /** Refuses the cursor of the line that showed {@code lastVersion}, after {@code delay}. */
    HistoryBuilder expireCursor(Site site, Version lastVersion, Duration delay) {
        nowNanos += delay.toNanos();
        expirations.add(new FeedExpiration(site, 0, "0." + lastVersion.timestamp(), nowNanos));
        return this;
    }

    /** Ends the paused readers' record here. By default they receive the same as the continuous readers. */
    HistoryBuilder stopPausedReaders() {
        pausedFeed = new FeedRecord(List.copyOf(changes), new ArrayList<>(expirations));
        return this;
    }

    HistoryBuilder expirePausedCursor(Site site, Version lastVersion, Duration delay) {
        nowNanos += delay.toNanos();
        Objects.requireNonNull(pausedFeed)
                .expirations()
                .add(new FeedExpiration(site, 0, "0." + lastVersion.timestamp(), nowNanos));
        return this;
    }

    HistoryBuilder addFinalReadsOfAbsentKey() {
        convergedNanos = nowNanos;
        var response = new Response(Outcome.NOT_FOUND, "");
        return addRead(Site.EAST, response).addRead(Site.WEST, response);
    }

    HistoryBuilder addConflict(Site lostAt, Version loser, Version winner) {
        conflicts.add(new Conflict(KEY, lostAt, loser, winner, false, loser.timestamp(), false));
        return this;
    }

    HistoryBuilder reportOmittedBody(Site site) {
        omittedBodyCounts.merge(site, 1L, Long::sum);
        return this;
    }

    HistoryBuilder startNodeFaults() {
        nodeFaultsStartNanos = nowNanos;
        return this;
    }

    HistoryBuilder addFinalReads(Version east, Version west) {
        convergedNanos = nowNanos;
        return addRead(Site.EAST, east).addRead(Site.WEST, west);
    }

    Set<String> findFailedChecks() {
        var findings = new Findings();
        var feed = new FeedRecord(changes, expirations);
        HistoryChecker.checkHistory(
                new History(
                        operations,
                        feed,
                        Objects.requireNonNullElse(pausedFeed, feed),
                        new FeedSettings(1, RETENTION.toNanos()),
                        conflicts,
                        omittedBodyCounts,
                        nodeFaultsStartNanos,
                        convergedNanos),
                findings);
        return findings.getFailedChecks();
    }
}
