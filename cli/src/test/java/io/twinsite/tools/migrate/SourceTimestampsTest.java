package io.twinsite.tools.migrate;

import static io.twinsite.tools.migrate.SourceTimestamps.selectTwinsiteTimestamp;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

class SourceTimestampsTest {
    @Test
    void datesTwinsiteChangeByItsVersion() {
        long timestamp = 1_700_000_000_000_000_000L;
        long importCas = timestamp + 1_000_000;

        assertThat(selectTwinsiteTimestamp(importCas, timestamp, false)).isEqualTo(timestamp);
        assertThat(selectTwinsiteTimestamp(importCas, timestamp, true)).isEqualTo(timestamp + 1);
    }

    @Test
    void datesWriteAfterTieOfFutureDatedDocumentAboveWinner() {
        long timestamp = 1_700_000_000_000_000_000L;

        long loserTimestamp = selectTwinsiteTimestamp(timestamp, timestamp, false);
        long winnerTimestamp = selectTwinsiteTimestamp(timestamp + 1, timestamp + 1, false);
        long nextTimestamp = selectTwinsiteTimestamp(timestamp + 2, timestamp + 1, false);

        assertThat(winnerTimestamp).isStrictlyBetween(loserTimestamp, nextTimestamp);
    }

    @Test
    @ExpectedFailure(messagePattern = "timestamp after the tie")
    void datesWriteAfterTieAboveWinnerAlthoughSourceHasRaisedCas() {
        long timestamp = 1_700_000_000_000_000_000L;
        long raisedCas = timestamp + 5_000_000_000L;

        long winnerTimestamp = selectTwinsiteTimestamp(raisedCas, timestamp, false);

        assertThat(selectTwinsiteTimestamp(raisedCas + 1, timestamp, false))
                .as("timestamp after the tie")
                .isGreaterThan(winnerTimestamp);
    }
}
