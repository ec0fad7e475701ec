package io.twinsite.partition.conflict;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.Site;
import io.twinsite.partition.state.AppliedState;
import io.twinsite.partition.state.Effect;
import io.twinsite.partition.state.Table;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A summary of the conflict records that were detected in [startMillis, endMillis): each one's ID lies in one of a few
 * intervals. A zone of level 0 summarizes rows of the time index, and one of level 1 summarizes zones. A purge leaves a
 * zone valid, and a time without a zone is searched in the time index, so any zone may be deleted.
 */
record Zone(long startMillis, long endMillis, int recordCount, List<Interval> intervals) {
    static final int TOP_LEVEL = 1;

    /** Keys that rise with time stay searchable if they have up to this many prefixes, such as one per warehouse. */
    private static final int MAX_INTERVALS_PER_ORIGIN = 16;

    /** The IDs from {@code firstId} to {@code lastId}, inclusive. Both have the origin of all that they stand for. */
    @SuppressWarnings("ArrayRecordComponent")
    record Interval(byte[] firstId, byte[] lastId) {
        Site getOrigin() {
            return ConflictKeys.extractVersion(firstId).site();
        }
    }

    static Zone summarizeIntervals(long startMillis, long endMillis, int recordCount, Stream<Interval> intervals) {
        var intervalsByOrigin = intervals
                .sorted(Comparator.comparing(Interval::firstId, Arrays::compareUnsigned))
                .collect(Collectors.groupingBy(Interval::getOrigin, TreeMap::new, Collectors.toList()));
        return new Zone(
                startMillis,
                endMillis,
                recordCount,
                intervalsByOrigin.values().stream()
                        .flatMap(sorted -> mergeIntervals(sorted).stream())
                        .toList());
    }

    static byte[] encodeKey(int level, long endMillis) {
        return ByteBuffer.allocate(1 + Long.BYTES)
                .put((byte) level)
                .put(ConflictKeys.encodeTimePrefix(endMillis))
                .array();
    }

    /** Returns the effect that deletes the zones of {@code level} that end in (afterMillis, untilMillis]. */
    static Effect.DeleteRange createDeletion(int level, long afterMillis, long untilMillis) {
        return new Effect.DeleteRange(
                Table.CONFLICT_ZONES.getId(), encodeKeyAfter(level, afterMillis), encodeKeyAfter(level, untilMillis));
    }

    /** Returns the first committed zones of {@code level} that end in (afterMillis, untilMillis]. */
    static List<Zone> readZones(AppliedState state, int level, long afterMillis, long untilMillis, int maxCount) {
        return state
                .getTable(Table.CONFLICT_ZONES)
                .scanRecords(
                        encodeKeyAfter(level, afterMillis),
                        encodeKeyAfter(level, untilMillis),
                        maxCount,
                        Integer.MAX_VALUE)
                .stream()
                .map(row -> decode(row.value()))
                .toList();
    }

    byte[] encode() {
        var writer = new ByteWriter();
        writer.writeLong(startMillis);
        writer.writeLong(endMillis);
        writer.writeVarLong(recordCount);
        for (Interval interval : intervals) {
            writer.writeBytes(interval.firstId());
            writer.writeBytes(interval.lastId());
        }
        return writer.toByteArray();
    }

    private static Zone decode(byte[] value) {
        var reader = new ByteReader(value);
        var zone = new Zone(reader.readLong(), reader.readLong(), reader.readVarInt(), new ArrayList<>());
        while (reader.hasRemaining()) {
            zone.intervals().add(new Interval(reader.readBytes(), reader.readBytes()));
        }
        return zone;
    }

    private static byte[] encodeKeyAfter(int level, long endMillis) {
        byte[] key = encodeKey(level, endMillis);
        return Arrays.copyOf(key, key.length + 1);
    }

    /** Keeps only the widest gaps between the intervals, which are those whose two ends share the shortest prefix. */
    private static List<Interval> mergeIntervals(List<Interval> sorted) {
        List<Interval> disjoint = joinIntervals(sorted, Integer.MAX_VALUE);
        int[] prefixLengths = IntStream.range(1, disjoint.size())
                .map(index -> Arrays.mismatch(
                        disjoint.get(index - 1).lastId(), disjoint.get(index).firstId()))
                .sorted()
                .toArray();
        return prefixLengths.length < MAX_INTERVALS_PER_ORIGIN
                ? disjoint
                : joinIntervals(disjoint, prefixLengths[MAX_INTERVALS_PER_ORIGIN - 1]);
    }

    /** Joins the intervals that overlap, or whose gap has a common prefix of at least {@code minPrefixBytes}. */
    private static List<Interval> joinIntervals(List<Interval> sorted, int minPrefixBytes) {
        var joined = new ArrayList<>(List.of(sorted.getFirst()));
        for (Interval next : sorted.subList(1, sorted.size())) {
            byte[] lastId = joined.getLast().lastId();
            if (Arrays.compareUnsigned(lastId, next.firstId()) < 0
                    && Arrays.mismatch(lastId, next.firstId()) < minPrefixBytes) {
                joined.add(next);
            } else if (Arrays.compareUnsigned(lastId, next.lastId()) < 0) {
                joined.add(new Interval(joined.removeLast().firstId(), next.lastId()));
            }
        }
        return joined;
    }
}
