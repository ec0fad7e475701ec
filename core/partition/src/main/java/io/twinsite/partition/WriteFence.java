package io.twinsite.partition;

import static io.twinsite.partition.api.Request.RenewFence.NO_FENCE;

import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import org.jspecify.annotations.Nullable;

/** Lets a client cancel its unanswered writes, wherever they are delayed (journal/bugs/load-abandoned-attempts.md). One per leadership. */
final class WriteFence {
    private static final Response.Failure FENCED =
            new Response.Failure(ErrorCode.FENCED, "the write's fence is revoked, or is that of another leader");

    private long fence = NO_FENCE;

    /** The response is valid only after the commit of the earlier writes and a read-index. */
    Response.Fence renewFence(Request.RenewFence renewal) {
        if (fence == NO_FENCE || fence == renewal.revokedFence()) {
            fence = renewal.newFence();
        }
        return new Response.Fence(fence);
    }

    Response.@Nullable Failure findRefusal(Request request) {
        return request instanceof Request.Write write && isRevoked(write.fence()) ? FENCED : null;
    }

    boolean isRevoked(long writeFence) {
        return writeFence != NO_FENCE && writeFence != fence;
    }
}
