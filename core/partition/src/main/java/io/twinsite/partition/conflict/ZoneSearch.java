package io.twinsite.partition.conflict;

import io.twinsite.model.Site;
import io.twinsite.partition.api.ConflictFilter;
import io.twinsite.partition.state.AppliedState;
import io.twinsite.partition.state.Table;
import io.twinsite.storage.TableRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Uses the {@linkplain Zone zones} of a filter's time range to skip the records that cannot match. */
final class ZoneSearch {
    private static final int MAX_ZONES_PER_SCAN = 512;

    /** The most rows of the time index that one search reads where there is no zone, and as many within zones. */
    private static final int MAX_SCANNED_ROWS = 1024;

    private static final int MAX_SCANNED_ROWS_INSTEAD_OF_SKIP = 2 * ZoneBuilder.RECORDS_PER_ZONE;
    private static final int MAX_GAP_COUNT = 32;

    private final AppliedState state;
    private final ConflictFilter filter;
    private final List<Zone> zones = new ArrayList<>();
    private final List<TimeRange> gaps = new ArrayList<>();

    /**
     * The beginning of the matches.
     *
     * @param rows all matches below {@code nextPossibleId}, in ID order
     * @param nextPossibleId null if no other record matches
     */
    @SuppressWarnings("ArrayRecordComponent")
    record Candidates(List<IndexRow> rows, byte @Nullable [] nextPossibleId) {}

    private record TimeRange(long sinceMillis, long untilMillis) {}

    ZoneSearch(AppliedState state, ConflictFilter filter) {
        this.state = state;
        this.filter = filter;
    }

    /** Returns a time before which no record from {@code fromMillis} on has {@code origin}. */
    long skipOtherOrigin(long fromMillis, Site origin) {
        long millis = fromMillis;
        for (int level : new int[] {Zone.TOP_LEVEL, 0}) {
            for (Zone zone : Zone.readZones(
                    state,
                    level,
                    millis,
                    Long.MAX_VALUE,
                    level == 0 ? ZoneBuilder.ZONES_PER_ZONE : MAX_ZONES_PER_SCAN)) {
                if (zone.startMillis() > millis
                        || zone.intervals().stream().anyMatch(interval -> interval.getOrigin() == origin)) {
                    break;
                }
                millis = zone.endMillis();
            }
        }
        return millis;
    }

    /** Searches the IDs in (afterId, toId). Returns nothing if too many records of the time range are in no zone. */
    Optional<Candidates> findCandidates(byte[] afterId, byte @Nullable [] toId) {
        divideRange(Zone.TOP_LEVEL, new TimeRange(filter.sinceMillis(), filter.untilMillis()));
        Predicate<Zone.Interval> isRelevant = interval -> Arrays.compareUnsigned(interval.lastId(), afterId) > 0
                && (toId == null || Arrays.compareUnsigned(interval.firstId(), toId) < 0)
                && (filter.origin() == null || interval.getOrigin() == filter.origin());
        zones.removeIf(zone -> zone.intervals().stream().noneMatch(isRelevant));
        long recordCount = zones.stream().mapToLong(Zone::recordCount).sum();
        byte[] lowestId = zones.stream()
                .flatMap(zone -> zone.intervals().stream())
                .filter(isRelevant)
                .map(Zone.Interval::firstId)
                .min(Arrays::compareUnsigned)
                .orElse(afterId);
        boolean canSkip = Arrays.compareUnsigned(lowestId, afterId) > 0;
        boolean scansZones = recordCount <= (canSkip ? MAX_SCANNED_ROWS_INSTEAD_OF_SKIP : MAX_SCANNED_ROWS);
        if (gaps.size() > MAX_GAP_COUNT || !(canSkip || scansZones)) {
            return Optional.empty();
        }
        byte[] nextPossibleId = scansZones ? null : lowestId;
        var rows = new ArrayList<TableRecord>();
        for (TimeRange gap : gaps) {
            rows.addAll(scanTimeIndex(gap, MAX_SCANNED_ROWS + 1 - rows.size()));
            if (rows.size() > MAX_SCANNED_ROWS) {
                return Optional.empty();
            }
        }
        if (scansZones) {
            zones.forEach(zone ->
                    rows.addAll(scanTimeIndex(new TimeRange(zone.startMillis(), zone.endMillis()), Integer.MAX_VALUE)));
        }
        List<IndexRow> matches = rows.stream()
                .map(IndexRow::decodeTimeRow)
                .filter(row -> Arrays.compareUnsigned(row.id(), afterId) > 0
                        && (toId == null || Arrays.compareUnsigned(row.id(), toId) < 0)
                        && (nextPossibleId == null || Arrays.compareUnsigned(row.id(), nextPossibleId) < 0)
                        && row.matchesFilter(filter))
                .sorted(Comparator.comparing(IndexRow::id, Arrays::compareUnsigned))
                .toList();
        return Optional.of(new Candidates(matches, nextPossibleId));
    }

    /** Covers {@code range} with zones and gaps. Only a zone of level 0 may extend beyond it. */
    private void divideRange(int level, TimeRange range) {
        if (range.sinceMillis() >= range.untilMillis()) {
            return;
        }
        if (level < 0 || gaps.size() > MAX_GAP_COUNT) {
            gaps.add(range);
            return;
        }
        long millis = range.sinceMillis();
        var found = new ArrayList<>(Zone.readZones(state, level, millis, range.untilMillis(), MAX_ZONES_PER_SCAN));
        if (level == 0 && range.untilMillis() < Long.MAX_VALUE) {
            found.addAll(Zone.readZones(state, level, range.untilMillis(), Long.MAX_VALUE, 1));
        }
        for (Zone zone : found) {
            if (level == 0 ? zone.startMillis() < range.untilMillis() : zone.startMillis() >= millis) {
                divideRange(level - 1, new TimeRange(millis, zone.startMillis()));
                zones.add(zone);
                millis = zone.endMillis();
            }
        }
        divideRange(level - 1, new TimeRange(millis, range.untilMillis()));
    }

    private List<TableRecord> scanTimeIndex(TimeRange range, int maxCount) {
        return state.getTable(Table.CONFLICTS_BY_TIME)
                .scanRecords(
                        ConflictKeys.encodeTimePrefix(Math.max(range.sinceMillis(), filter.sinceMillis())),
                        ConflictKeys.encodeTimePrefix(Math.min(range.untilMillis(), filter.untilMillis())),
                        maxCount,
                        Integer.MAX_VALUE);
    }
}
