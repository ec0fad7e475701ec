package io.twinsite.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.protocol.http.ApiJson;
import io.twinsite.protocol.http.ConflictExportLine.PurgedRange;
import io.twinsite.protocol.http.ConflictJson;
import io.twinsite.tools.backup.PurgeHistory.RecordState;
import java.util.List;
import org.junit.jupiter.api.Test;

class PurgeHistoryTest {
    private static final ConflictJson CONFLICT =
            ApiJson.fromString("{\"lost_at\":\"east\",\"detected_at\":\"2026-01-03T00:00:00Z\"}", ConflictJson.class);

    @Test
    void keepsRecordThatSurvivedPurgeBeforeItsBackup() {
        assertThat(classifyRecord(createRange(2, 4, 10), createRange(2, 4, 10))).isEqualTo(RecordState.NOT_PURGED);
    }

    @Test
    void isUncertainIfSurvivedRangeHasChanged() {
        assertThat(classifyRecord(createRange(2, 4, 10), createRange(2, 5, 11))).isEqualTo(RecordState.UNCERTAIN);
    }

    @Test
    void comparesOtherRecordsWithLaterRange() {
        PurgedRange ownRange = createRange(1, 2, 10);

        assertThat(classifyRecord(ownRange, createRange(1, 3, 11))).isEqualTo(RecordState.NOT_PURGED);
        assertThat(classifyRecord(ownRange, createRange(1, 4, 11))).isEqualTo(RecordState.PURGED);
        assertThat(classifyRecord(ownRange, createRange(4, 5, 1))).isEqualTo(RecordState.UNCERTAIN);
    }

    private static RecordState classifyRecord(PurgedRange ownRange, PurgedRange laterRange) {
        var history = new PurgeHistory();
        history.addRanges(List.of(laterRange));
        return history.classifyRecord(CONFLICT, List.of(ownRange));
    }

    private static PurgedRange createRange(int sinceDay, int untilDay, long recordCount) {
        return new PurgedRange(
                "east", "2026-01-0" + sinceDay + "T00:00:00Z", "2026-01-0" + untilDay + "T00:00:00Z", recordCount);
    }
}
