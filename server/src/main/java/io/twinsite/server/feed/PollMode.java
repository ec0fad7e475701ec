package io.twinsite.server.feed;

import io.twinsite.server.gateway.LeaderRouter.Policy;
import java.time.Duration;

/** How a feed polls the leaders. See {@link FeedQuery#allowsStaleRead}. */
record PollMode(Policy policy, boolean allowsStaleRead) {
    /** For a poll that determines where a response starts or ends. */
    static final PollMode LINEARIZABLE = new PollMode(Policy.QUERY, false);

    /** A partition without a leader must not delay the others; the next poll includes it again. */
    static final PollMode FOLLOW = new PollMode(new Policy(Duration.ZERO, Policy.QUERY.callTimeout(), true), true);

    /** Like {@link #FOLLOW}. Only a confirmed leader can tell that a cursor ahead of it is from a forgotten history. */
    static final PollMode VALIDATE_CURSORS = new PollMode(FOLLOW.policy(), false);
}
