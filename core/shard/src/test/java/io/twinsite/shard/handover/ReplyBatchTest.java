package io.twinsite.shard.handover;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Response.Counted.Counter;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplyBatchTest {
    @Test
    void decodesEveryResultOfQueuedWrite() {
        var version = new Version(7, Site.EAST);
        var written = new Response.Written(version, 8, VersionVector.EMPTY.withVersion(version));
        var counted = new Response.Counted(written, List.of(new Counter(1, -1), new Counter(3, Long.MAX_VALUE)));
        var imported = new Response.Written(version, 9, written.vector(), /* imported= */ true);
        var failure = new Response.Failure(ErrorCode.BODY_NOT_JSON, "message", 2);
        var batch = new ReplyBatch(
                1,
                2,
                List.of(
                        new ReplyBatch.Reply(3, written),
                        new ReplyBatch.Reply(4, counted),
                        new ReplyBatch.Reply(5, failure),
                        new ReplyBatch.Reply(6, imported),
                        new ReplyBatch.Reply(7, new Response.Counted(imported, counted.counters()))));

        byte[] encoded = batch.encode();

        assertThat(ReplyBatch.decode(encoded, encoded.length)).isEqualTo(batch);
    }
}
