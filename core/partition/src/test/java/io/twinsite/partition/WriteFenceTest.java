package io.twinsite.partition;

import static io.twinsite.partition.api.Request.RenewFence.NO_FENCE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.testing.Reply;
import io.twinsite.partition.testing.TestSite;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class WriteFenceTest {
    private static final Key KEY = Key.of("pallet-7");

    private final TestSite site = new TestSite(Site.EAST);
    private long lastCandidate;

    @Test
    void refusesDelayedInsertAfterItsRetryAndLaterDelete() {
        long fence = renewFence(NO_FENCE);
        Request delayedAttempt = createInsert(fence);
        site.executeRequest(createInsert(renewFence(fence))).getWritten();
        site.deleteDocument(KEY);

        Reply reply = site.executeRequest(delayedAttempt);

        assertThat(reply.getErrorCode()).isEqualTo(ErrorCode.FENCED);
        assertThat(site.getMetadata(KEY).deleted()).isTrue();
    }

    @Test
    void refusesFenceOfEarlierLeadership() {
        long fence = renewFence(NO_FENCE);

        site.failOver(0);

        assertThat(site.executeRequest(createInsert(fence)).getErrorCode()).isEqualTo(ErrorCode.FENCED);
        assertThat(renewFence(NO_FENCE)).isNotEqualTo(fence);
    }

    @Test
    void keepsFenceUnlessItIsTheRevokedOne() {
        long revokedFence = renewFence(NO_FENCE);
        long fence = renewFence(revokedFence);

        assertThat(renewFence(NO_FENCE)).isEqualTo(fence);
        assertThat(renewFence(revokedFence)).isEqualTo(fence);
    }

    @Test
    void answersRenewalAfterCommitOfAcceptedWrite() {
        long fence = renewFence(NO_FENCE);
        var responses = new ArrayList<Response>();
        site.getPartition().submit(createInsert(fence), responses::add);
        site.getPartition().submit(new Request.RenewFence(KEY, fence, ++lastCandidate), responses::add);

        site.confirmReads();
        assertThat(responses).isEmpty();
        site.runUntilIdle();

        assertThat(responses).hasExactlyElementsOfTypes(Response.Written.class, Response.Fence.class);
    }

    private long renewFence(long revokedFence) {
        return site.executeRequest(new Request.RenewFence(KEY, revokedFence, ++lastCandidate))
                .getResponse(Response.Fence.class)
                .value();
    }

    private static Request createInsert(long fence) {
        return new Request.Write(KEY, new Update.Put(0, "{}".getBytes(UTF_8)), Condition.ABSENT).withFence(fence);
    }
}
