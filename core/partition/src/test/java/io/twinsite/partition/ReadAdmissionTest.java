package io.twinsite.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Key;
import io.twinsite.model.Limits;
import io.twinsite.model.Site;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.testing.Reply;
import io.twinsite.partition.testing.TestSite;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReadAdmissionTest {
    private static final Key KEY = Key.of("manifest");

    @Test
    void refusesBurstOfLargeReadsUntilTheNextTick() {
        var east = new TestSite(Site.EAST);
        east.putDocument(KEY, "x".repeat(Limits.MAX_BODY_BYTES));

        List<Reply> replies = Stream.generate(() -> east.submitRequest(new Request.Get(KEY, true)))
                .limit(10)
                .toList();
        east.runUntilIdle();

        assertThat(replies.getFirst().getResponse()).isInstanceOf(Response.Found.class);
        assertThat(replies.getLast().getErrorCode()).isEqualTo(ErrorCode.OVERLOADED);
        east.runFor(Duration.ofMillis(100));
        assertThat(east.getBody(KEY)).hasSize(Limits.MAX_BODY_BYTES);
    }
}
