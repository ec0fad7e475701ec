package io.twinsite.shard.health;

import io.twinsite.shard.peer.NodeId;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What probes have shown about one other node. Time is the number of the health check, so a local pause does not count. */
final class PeerPath {
    private static final long NEVER = Long.MAX_VALUE;
    private static final int OVERDUE_CHECK_COUNT = 2;
    private static final int UNREACHABLE_CHECK_COUNT = 6;
    private static final int REPLY_EXPIRY_CHECK_COUNT = 7;

    /** Exceeds the time that the nodes of a site take to reconnect, one after the other, when a link heals. */
    private static final int STABLE_CHECK_COUNT = 160;

    final NodeId node;
    private long lastProbeCheck;
    private long firstUnansweredCheck = NEVER;
    private long reachableSinceCheck = NEVER;
    private long lastReplyCheck;
    private boolean isDisputed;
    private @Nullable HealthProbe lastReply;

    PeerPath(NodeId node) {
        this.node = node;
    }

    void recordProbe(long checkNumber) {
        lastProbeCheck = checkNumber;
        isDisputed = false;
        firstUnansweredCheck = Math.min(firstUnansweredCheck, checkNumber);
    }

    void recordReply(HealthProbe reply, long checkNumber) {
        if (reachableSinceCheck == NEVER || isUnreachable(checkNumber)) {
            reachableSinceCheck = checkNumber;
        }
        firstUnansweredCheck = NEVER;
        lastReplyCheck = checkNumber;
        lastReply = reply;
    }

    /** Notes that this node and a peer disagree on whether the node is reachable. */
    void recordDisagreement() {
        isDisputed = true;
    }

    long getFirstUnansweredCheck() {
        return firstUnansweredCheck;
    }

    long getLastProbeCheck() {
        return lastProbeCheck;
    }

    /** Returns whether the next probe must not wait for the rotation. */
    boolean isProbeUrgent(long checkNumber) {
        return isDisputed || (checkNumber - firstUnansweredCheck >= OVERDUE_CHECK_COUNT && !isUnreachable(checkNumber));
    }

    boolean isUnreachable(long checkNumber) {
        return checkNumber - firstUnansweredCheck >= UNREACHABLE_CHECK_COUNT;
    }

    boolean isStable(long checkNumber) {
        return checkNumber - reachableSinceCheck >= STABLE_CHECK_COUNT && !isUnreachable(checkNumber);
    }

    Optional<HealthProbe> findRecentReply(long checkNumber) {
        return Optional.ofNullable(checkNumber - lastReplyCheck <= REPLY_EXPIRY_CHECK_COUNT ? lastReply : null);
    }
}
