package io.twinsite.server.feed;

import io.twinsite.model.CollectionName;
import io.twinsite.partition.api.Change;
import io.twinsite.partition.api.ChangeCursor;
import io.twinsite.protocol.config.IndexLists;
import io.twinsite.server.http.ApiException;
import io.twinsite.server.http.Parameters;
import java.time.Duration;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of a change feed request.
 *
 * @param partitions null for the partitions that this node leads
 * @param collections empty for all
 * @param cursors includes {@code embeddedCursors}
 * @param embeddedCursors the cursors that release 0.3.0 embedded in those of other partitions, for the partitions that have
 *     none of their own; empty unless {@code startsNow}
 * @param startsNow whether a partition without a cursor starts at its end instead of its beginning
 * @param heartbeat the interval between empty lines; zero for none
 */
record FeedRequest(
        @Nullable Set<Integer> partitions,
        Set<Change.Kind> kinds,
        Set<CollectionName> collections,
        Map<Integer, ChangeCursor> cursors,
        Map<Integer, ChangeCursor> embeddedCursors,
        boolean startsNow,
        boolean follow,
        Duration heartbeat) {
    private static final String LED_PARTITIONS = "led";
    private static final String NOW = "now";
    private static final String START_KIND = "start";
    private static final String EMBEDDING_SEPARATOR = "~";
    private static final Pattern CURSOR = Pattern.compile("(\\d{1,9})\\.(.+)");

    static FeedRequest fromParameters(Parameters parameters, int partitionCount) {
        String partitions =
                parameters.findValue("partitions", Function.identity()).orElse("0-" + (partitionCount - 1));
        List<String> cursors =
                parameters.findValue("cursor", FeedRequest::splitList).orElse(List.of());
        Map<Integer, ChangeCursor> resumeCursors = parseCursors(
                cursors.stream()
                        .map(text -> text.split(EMBEDDING_SEPARATOR, 2)[0])
                        .toList(),
                partitionCount);
        // Without "now", omitting a partition's cursor selects its beginning.
        Map<Integer, ChangeCursor> embeddedCursors =
                parseEmbeddedCursors(cursors.contains(NOW) ? cursors : List.of(), partitionCount);
        embeddedCursors.keySet().removeAll(resumeCursors.keySet());
        resumeCursors.putAll(embeddedCursors);
        return new FeedRequest(
                partitions.equals(LED_PARTITIONS) ? null : parsePartitions(partitions, partitionCount),
                parameters.findValue("kinds", FeedRequest::parseKinds).orElse(EnumSet.allOf(Change.Kind.class)),
                parameters
                        .findValue("collections", FeedRequest::parseCollections)
                        .orElse(Set.of()),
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

    private static Map<Integer, ChangeCursor> parseEmbeddedCursors(List<String> texts, int partitionCount) {
        var embeddedCursors = new HashMap<Integer, ChangeCursor>();
        for (String text : texts) {
            List<String> parts = List.of(text.split(EMBEDDING_SEPARATOR, -1));
            parseCursors(parts.subList(1, parts.size()), partitionCount)
                    .forEach((partition, cursor) -> embeddedCursors.merge(
                            partition, cursor, BinaryOperator.minBy(Comparator.comparingLong(ChangeCursor::sequence))));
        }
        return embeddedCursors;
    }

    private static Set<Change.Kind> parseKinds(String text) {
        return splitList(text).stream()
                .filter(name -> !name.equals(START_KIND))
                .<Change.Kind>flatMap(name -> switch (name) {
                    case "put" -> Stream.of(Change.Kind.PUT);
                    case "delete" -> Stream.of(Change.Kind.DELETE, Change.Kind.EXPIRE);
                    case "import" -> Stream.of(Change.Kind.IMPORT);
                    default ->
                        throw ApiException.ofInvalidRequest(
                                "kinds must list put, delete, import or start: kinds=" + text);
                })
                .collect(Collectors.toCollection(() -> EnumSet.noneOf(Change.Kind.class)));
    }

    private static Set<CollectionName> parseCollections(String text) {
        return splitList(text).stream().map(CollectionName::parse).collect(Collectors.toSet());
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
