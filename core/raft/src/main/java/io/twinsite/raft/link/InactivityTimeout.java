package io.twinsite.raft.link;

/**
 * Decides when a peer's silence means failure. A peer that is suspected and answers soon after was only slow, so its
 * timeout doubles until it has been punctual for a while. Otherwise the elections that each false suspicion starts would
 * slow an overloaded node enough to cause the next.
 */
final class InactivityTimeout {
    private static final int MAX_MULTIPLIER = 8;

    private final LinkSettings settings;
    private int multiplier = 1;
    private long lastContactMillis;
    private long lastDelayMillis;
    private boolean hasExpired;

    InactivityTimeout(LinkSettings settings) {
        this.settings = settings;
    }

    /** Returns whether the peer has been silent for too long. Call only while it counts as reachable. */
    boolean checkExpired(long nowMillis) {
        hasExpired = nowMillis - lastContactMillis >= getTimeoutMillis();
        return hasExpired;
    }

    void recordContact(long nowMillis) {
        long inactivityMillis = nowMillis - lastContactMillis;
        if (hasExpired && inactivityMillis < getTimeoutMillis() + settings.falseSuspicionMillis()) {
            multiplier = Math.min(2 * multiplier, MAX_MULTIPLIER);
        }
        if (inactivityMillis >= settings.timeoutMillis()) {
            lastDelayMillis = nowMillis;
        } else if (nowMillis - lastDelayMillis >= settings.timeoutResetMillis()) {
            multiplier = 1;
        }
        hasExpired = false;
        lastContactMillis = nowMillis;
    }

    private long getTimeoutMillis() {
        return (long) settings.timeoutMillis() * multiplier;
    }
}
