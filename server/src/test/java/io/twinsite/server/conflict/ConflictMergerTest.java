package io.twinsite.server.conflict;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.ConflictRecord;
import io.twinsite.model.Content;
import io.twinsite.model.Key;
import io.twinsite.model.Limits;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import io.twinsite.model.WinnerContent;
import io.twinsite.server.gateway.Deadline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class ConflictMergerTest {
    private static final int POSITION_COUNT = 200;
    private static final ConflictRecord CONFLICT = new ConflictRecord(
            Key.of("pallet"),
            Site.EAST,
            0,
            Version.NONE,
            VersionVector.EMPTY,
            false,
            ConflictRecord.BodyState.PRESENT,
            Content.EMPTY,
            ConflictRecord.Reason.RECOVERY,
            Version.NONE,
            VersionVector.EMPTY,
            WinnerContent.NOT_RECORDED);

    /** A partition whose filter matches even positions, and that examines {@code pageSize} positions for each page. */
    private record FakePartition(List<Integer> positions, int pageSize, int contentBytes) {
        ConflictMerger.Run readRun(byte[] cursor) {
            List<Integer> examined = positions.stream()
                    .filter(position -> cursor == null || position > Byte.toUnsignedInt(cursor[0]))
                    .limit(pageSize)
                    .toList();
            var entries = examined.stream()
                    .filter(position -> position % 2 == 0)
                    .map(position -> new ConflictBatch.Entry(new byte[] {position.byteValue()}, CONFLICT, contentBytes))
                    .toList();
            byte[] nextCursor = examined.size() < pageSize
                    ? null
                    : new byte[] {examined.getLast().byteValue()};
            return new ConflictMerger.Run(new ConflictBatch(entries, nextCursor), next -> List.of(readRun(next)));
        }
    }

    @Test
    void endsNoPageBetweenRecordsOfEqualPosition() {
        var partition = new FakePartition(List.of(2, 4), 8, 0);

        ConflictBatch batch = ConflictMerger.mergeRuns(
                List.of(partition.readRun(null), partition.readRun(null)), 1, Deadline.fromNow(Duration.ofHours(1)));

        assertThat(batch.entries()).map(entry -> (int) entry.position()[0]).containsExactly(2, 2);
        assertThat(batch.nextCursor()).containsExactly(2);
    }

    @Property(tries = 300)
    void pagesHoldEveryMatchingRecordOnceInOrder(
            @ForAll long seed, @ForAll @IntRange(min = 1, max = 30) int limit, @ForAll boolean hasDeadlineExpired) {
        var random = new Random(seed);
        List<FakePartition> partitions = IntStream.range(0, POSITION_COUNT)
                .boxed()
                .collect(Collectors.groupingBy(_ -> (int) random.nextExponential()))
                .values()
                .stream()
                .map(positions -> new FakePartition(positions, random.nextInt(1, 8), 0))
                .toList();
        var deadline = Deadline.fromNow(hasDeadlineExpired ? Duration.ZERO : Duration.ofHours(1));

        var positions = new ArrayList<Integer>();
        byte[] cursor = null;
        do {
            byte[] pageCursor = cursor;
            ConflictBatch page = ConflictMerger.mergeRuns(
                    partitions.stream()
                            .map(partition -> partition.readRun(pageCursor))
                            .toList(),
                    limit,
                    deadline);
            assertThat(page.entries()).hasSizeLessThanOrEqualTo(limit);
            page.entries().forEach(entry -> positions.add(Byte.toUnsignedInt(entry.position()[0])));
            cursor = page.nextCursor();
        } while (cursor != null);

        assertThat(positions)
                .isEqualTo(IntStream.range(0, POSITION_COUNT / 2)
                        .mapToObj(index -> 2 * index)
                        .toList());
    }

    @Test
    void endsPageEarlyWhenBodiesAreLarge() {
        var partition = new FakePartition(List.of(0, 2, 4), 10, Limits.MAX_BODY_BYTES);

        ConflictBatch page =
                ConflictMerger.mergeRuns(List.of(partition.readRun(null)), 10, Deadline.fromNow(Duration.ofHours(1)));

        assertThat(page.entries()).hasSize(1);
        assertThat(page.nextCursor()).containsExactly(0);
    }
}
