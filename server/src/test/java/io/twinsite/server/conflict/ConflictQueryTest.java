package io.twinsite.server.conflict;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Site;
import io.twinsite.partition.api.ConflictFilter;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ConflictQueryTest {
    private static final long SINCE_MILLIS = 1000;

    private final ConflictQuery query = new ConflictQuery(
            new ConflictFilter(null, null, null, SINCE_MILLIS, Long.MAX_VALUE), List.of(Site.values()));

    @Test
    void notesLatestLossOfSiteWithoutCallingItUnreachable() {
        query.recordLoss(Site.WEST, 2000);
        query.recordLoss(Site.WEST, SINCE_MILLIS);
        query.recordLoss(Site.EAST, 0);

        assertThat(query.getNotes())
                .singleElement()
                .asString()
                .startsWith("records that west detected before 1970-01-01T00:00:02.001Z may be missing");
        assertThat(query.describeUnreachablePartitions()).isEmpty();
    }

    @Test
    void omitsLossBeforeTheQueriedRange() {
        query.recordLoss(Site.WEST, SINCE_MILLIS - 1);

        assertThat(query.getNotes()).isEmpty();
    }

    @Test
    void notesSiteThatDoesNotKnowItsPast() {
        query.recordLoss(Site.WEST, Long.MAX_VALUE);

        assertThat(query.getNotes()).singleElement().asString().contains("west started empty");
    }
}
