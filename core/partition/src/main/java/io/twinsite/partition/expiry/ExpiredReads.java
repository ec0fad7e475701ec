package io.twinsite.partition.expiry;

import io.twinsite.model.Document;
import io.twinsite.model.Key;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.document.Failures;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.proposal.Replies;
import io.twinsite.storage.NotResidentException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Answers the reads that find a committed document past its expiry. */
public record ExpiredReads(LeaderState state, DocumentExpirer expirer, Replies replies) {
    private static final long LOAD_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /**
     * Answers from the newest state once that has committed, so that no leader with a slower clock can show the document
     * again. Requires that the document is neither locked nor has a queue.
     *
     * @param retry runs instead, a little later, if a record must be loaded first; also after the end of the leadership
     */
    public void answerRead(Request.Get get, Consumer<Response> callback, Runnable retry) {
        if (!tryLoadRecords(get.key())) {
            state.getContext().getTimers().startTimer(LOAD_POLL_NANOS, retry);
            return;
        }
        expirer.expireIfDue(get.key());
        replies.sendConfirmed(callback, readNewestState(get.key(), get.includeBody()));
    }

    // The request's prefetch omits these if the document was not yet about to expire.
    private boolean tryLoadRecords(Key key) {
        try {
            return state.getContext().getStorage().readResident(() -> {
                if (state.getMetadata(key) != null && !expirer.isDue(key)) {
                    var _ = state.getContent(key);
                }
                return true;
            });
        } catch (NotResidentException _) {
            return false;
        }
    }

    /** Reports no lock or queue. */
    public Response readNewestState(Key key, boolean includesBody) {
        var metadata = state.getMetadata(key);
        if (metadata == null) {
            return Failures.ofNotFound(key);
        }
        var stored = state.getContent(key);
        var content = includesBody ? state.getBodyDecoder().decodeContent(stored) : stored.omitBody();
        state.getContext().getResourceLimits().addReadBytes(content.getSizeBytes());
        return new Response.Found(new Document(key, metadata, content), /* locked= */ false, /* queuedWriteCount= */ 0);
    }
}
