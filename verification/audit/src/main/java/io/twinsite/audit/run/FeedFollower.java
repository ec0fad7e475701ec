package io.twinsite.audit.run;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinsite.audit.client.Json;
import io.twinsite.audit.history.Change;
import io.twinsite.audit.history.FeedExpiration;
import io.twinsite.audit.history.FeedRecord;
import io.twinsite.audit.history.Request.Kind;
import io.twinsite.audit.history.Site;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Follows a site's change feed, and resumes from its cursors at a random node whenever a response ends. It reads a
 * partition from the beginning again if its cursor has expired.
 */
final class FeedFollower {
    private static final Pattern RETAINED_CURSOR = Pattern.compile("(\\d+\\.)(\\d+)((?:_.*)?)");
    private static final long RETRY_MILLIS = 200;

    private final Site site;
    private final Recorder recorder;
    private final Map<Integer, Change> lastChanges = new HashMap<>();
    private final List<Change> changes = new ArrayList<>();
    private final List<FeedExpiration> expirations = new ArrayList<>();
    private final Map<Integer, Integer> readIndexes = new HashMap<>();
    private long segmentCount;

    FeedFollower(Site site, Recorder recorder) {
        this.site = site;
        this.recorder = recorder;
    }

    void followWhile(BooleanSupplier running) {
        while (running.getAsBoolean()) {
            try {
                readResponse("follow=true&heartbeat=1s", running);
            } catch (UncheckedIOException e) {
                Tasks.sleepMillis(RETRY_MILLIS);
            }
        }
    }

    /** Reads up to the end of the feed and pauses, repeatedly. A restart and a purge during a pause expire cursors. */
    void pollWhile(BooleanSupplier running, Duration pause) {
        while (running.getAsBoolean()) {
            try {
                if (readResponse("follow=false", running)) {
                    Tasks.waitUntil(() -> !running.getAsBoolean(), pause);
                }
            } catch (UncheckedIOException e) {
                Tasks.sleepMillis(RETRY_MILLIS);
            }
        }
    }

    /** Reads the rest of each feed, and returns all that {@code followers} received. They must have stopped. */
    static FeedRecord finishRecord(List<FeedFollower> followers) {
        followers.forEach(FeedFollower::readToEnd);
        return new FeedRecord(
                followers.stream()
                        .flatMap(follower -> follower.changes.stream())
                        .toList(),
                followers.stream()
                        .flatMap(follower -> follower.expirations.stream())
                        .toList());
    }

    private void readToEnd() {
        // No write happens any more, so a read from the beginning cannot expire.
        boolean hasExpired = !readResponse("follow=false", () -> true);
        if (hasExpired && !readResponse("follow=false", () -> true)) {
            throw new IllegalStateException("a cursor expired twice after convergence: " + expirations.getLast());
        }
    }

    /** Returns false if a cursor has expired. */
    private boolean readResponse(String query, BooleanSupplier running) {
        String cursors = lastChanges.values().stream().map(Change::cursor).collect(Collectors.joining(","));
        var response = recorder.getApi(site)
                .sendGet(
                        "/v1/changes?" + query + (cursors.isEmpty() ? "" : "&cursor=" + cursors),
                        BodyHandlers.ofLines());
        try (Stream<String> lines = response.body()) {
            if (response.statusCode() == 410) {
                discardExpiredPartitions(Json.parseTree(lines.collect(Collectors.joining())));
                return false;
            }
            if (response.statusCode() != 200) {
                throw new UncheckedIOException(new IOException("feed request failed: body=" + lines.toList()));
            }
            lines.takeWhile(_ -> running.getAsBoolean())
                    .filter(line -> !line.isBlank())
                    .map(Json::parseTree)
                    .forEach(this::recordChange);
            return true;
        }
    }

    private void discardExpiredPartitions(JsonNode problem) {
        if (!problem.path("code").asText().equals("cursor_expired")
                || problem.path("partitions").isEmpty()) {
            throw new IllegalStateException("status 410 must name the expired partitions: problem=" + problem);
        }
        recorder.logEvent("feed cursors expired at %s: %s".formatted(site, problem.path("partitions")));
        for (JsonNode element : problem.path("partitions")) {
            int partition = element.asInt();
            Change lastChange = lastChanges.remove(partition);
            expirations.add(new FeedExpiration(
                    site, partition, lastChange == null ? "" : lastChange.cursor(), recorder.getNanos()));
            readIndexes.merge(partition, 1, Integer::sum);
        }
    }

    private void recordChange(JsonNode line) {
        int partition = line.path("partition").asInt();
        String cursor = line.path("cursor").asText();
        Kind kind = switch (line.path("kind").asText()) {
            case "put" -> Kind.PUT;
            case "delete" -> Kind.DELETE;
            case "import" -> Kind.IMPORT;
            default -> throw new IllegalStateException("unknown kind of change: line=" + line);
        };
        long segment = line.path("coalesced").asBoolean() ? ++segmentCount : findSegment(partition, cursor);
        var change = new Change(
                site,
                line.path("key").asText(),
                kind,
                Json.parseVersion(line),
                Json.parseUnsigned(line.path("cas")),
                segment,
                cursor,
                readIndexes.getOrDefault(partition, 0));
        lastChanges.put(partition, change);
        changes.add(change);
    }

    private long findSegment(int partition, String cursor) {
        Change previous = lastChanges.get(partition);
        if (previous == null) {
            return cursor.matches(partition + "\\.1(_.*)?") ? Change.FIRST_SEGMENT : ++segmentCount;
        }
        return areConsecutive(previous.cursor(), cursor) ? previous.segment() : ++segmentCount;
    }

    /** A retained change has the cursor {@code PARTITION.SEQUENCE[_HISTORY]}. Any other cursor may follow a gap. */
    private static boolean areConsecutive(String previous, String next) {
        var matcher = RETAINED_CURSOR.matcher(previous);
        return matcher.matches()
                && next.equals(matcher.group(1) + (Long.parseLong(matcher.group(2)) + 1) + matcher.group(3));
    }
}
