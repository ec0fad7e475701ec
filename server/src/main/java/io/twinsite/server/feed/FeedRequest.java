package io.twinsite.server.feed;

import io.twinsite.partition.api.Change;
import io.twinsite.partition.api.ChangeCursor;
import io.twinsite.protocol.config.IndexLists;
import io.twinsite.server.http.ApiException;
import io.twinsite.server.http.Parameters;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of a change feed request.
 *
 * @param partitions null for the partitions that this node leads
 * @param includesStartLines whether {@code kinds} is absent or lists {@code start}
 * @param cursors includes the embedded cursors of the partitions that have none of their own
 * @param embeddedCursors those embedded cursors, by the partition whose cursor held them; empty unless {@code startsNow}
 * @param startsNow whether a partition without a cursor starts at its end instead of its beginning
 * @param heartbeat the interval between empty lines; zero for none
 */
record FeedRequest(
        @Nullable Set<Integer> partitions,
        Set<Change.Kind> kinds,
        boolean includesStartLines,
        Map<Integer, ChangeCursor> cursors,
        Map<Integer, Map<Integer, ChangeCursor>> embeddedCursors,
        boolean startsNow,
        boolean follow,
        Duration heartbeat) {
    private static final String LED_PARTITIONS = "led";
    private static final String NOW = "now";
    private static final String START_KIND = "start";
    private static final Pattern CURSOR = Pattern.compile("(\\d{1,9})\\.(.+)");

    static FeedRequest fromParameters(Parameters parameters, int partitionCount) {
        String partitions =
                parameters.findValue("partitions", Function.identity()).orElse("0-" + (partitionCount - 1));
        List<String> cursors =
                parameters.findValue("cursor", FeedRequest::splitList).orElse(List.of());
        Map<Integer, ChangeCursor> resumeCursors = parseCursors(
                cursors.stream()
                        .map(text -> text.split(EmbeddedCursors.SEPARATOR, 2)[0])
                        .toList(),
                partitionCount);
        // Without "now", omitting a partition's cursor selects its beginning.
        Map<Integer, Map<Integer, ChangeCursor>> embeddedCursors = cursors.contains(NOW)
                ? parseEmbeddedCursors(cursors, resumeCursors.keySet(), partitionCount)
                : Map.of();
        embeddedCursors.values().stream()
                .flatMap(embedded -> embedded.entrySet().stream())
                .forEach(entry -> resumeCursors.merge(
                        entry.getKey(),
                        entry.getValue(),
                        BinaryOperator.minBy(Comparator.comparingLong(ChangeCursor::sequence))));
        return new FeedRequest(
                partitions.equals(LED_PARTITIONS) ? null : parsePartitions(partitions, partitionCount),
                parameters.findValue("kinds", FeedRequest::parseKinds).orElse(Set.of(Change.Kind.values())),
                parameters
                        .findValue("kinds", FeedRequest::splitList)
                        .map(kinds -> kinds.contains(START_KIND))
                        .orElse(true),
                resumeCursors,
                embeddedCursors,
                cursors.contains(NOW),
                parameters.getFlag("follow"),
                parameters.getDuration("heartbeat", Duration.ZERO, Duration.ofHours(1)));
    }

    static void appendCursor(StringBuilder text, int partition, ChangeCursor cursor) {
        cursor.appendTo(text.append(partition).append('.'));
    }

    private static Set<Integer> parsePartitions(String text, int partitionCount) {
        try {
            return Set.copyOf(IndexLists.parseIndexes(text, partitionCount));
        } catch (IllegalArgumentException e) {
            throw ApiException.ofInvalidRequest("partitions must be led, or a list such as 0-15,20: partitions=%s; %s"
                    .formatted(text, e.getMessage()));
        }
    }

    private static Map<Integer, ChangeCursor> parseCursors(List<String> texts, int partitionCount) {
        var cursors = new HashMap<Integer, ChangeCursor>();
        for (String text : texts) {
            Matcher matcher = CURSOR.matcher(text);
            if (matcher.matches()) {
                cursors.put(parsePartition(matcher.group(1), partitionCount), ChangeCursor.parse(matcher.group(2)));
            } else if (!text.equals(NOW)) {
                throw ApiException.ofInvalidRequest(
                        "cursor must list cursors of the change feed, or now: cursor=" + text);
            }
        }
        return cursors;
    }

    private static Map<Integer, Map<Integer, ChangeCursor>> parseEmbeddedCursors(
            List<String> texts, Set<Integer> partitionsWithCursor, int partitionCount) {
        var embeddedCursors = new HashMap<Integer, Map<Integer, ChangeCursor>>();
        for (String text : texts) {
            List<String> parts = List.of(text.split(EmbeddedCursors.SEPARATOR, -1));
            var embedded = parseCursors(parts.subList(1, parts.size()), partitionCount);
            embedded.keySet().removeIf(partitionsWithCursor::contains);
            // A later cursor of the same partition replaces an earlier one, with the cursors that it embeds.
            parseCursors(parts.subList(0, 1), partitionCount)
                    .keySet()
                    .forEach(partition -> embeddedCursors.put(partition, embedded));
        }
        embeddedCursors.values().removeIf(Map::isEmpty);
        return embeddedCursors;
    }

    private static Set<Change.Kind> parseKinds(String text) {
        return splitList(text).stream()
                .filter(name -> !name.equals(START_KIND))
                .map(name -> switch (name) {
                    case "put" -> Change.Kind.PUT;
                    case "delete" -> Change.Kind.DELETE;
                    case "import" -> Change.Kind.IMPORT;
                    default ->
                        throw ApiException.ofInvalidRequest(
                                "kinds must list put, delete, import or start: kinds=" + text);
                })
                .collect(Collectors.toSet());
    }

    private static int parsePartition(String digits, int partitionCount) {
        int partition = Integer.parseInt(digits);
        if (partition >= partitionCount) {
            throw ApiException.ofInvalidRequest(
                    "partition must be in [0, %d]: partition=%d".formatted(partitionCount - 1, partition));
        }
        return partition;
    }

    private static List<String> splitList(String text) {
        return List.of(text.split(",", -1));
    }
}
