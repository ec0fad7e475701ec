package io.twinsite.partition.expiry;

import io.twinsite.model.Content;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.Mutation;
import io.twinsite.partition.document.DocumentWriter;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.shard.StoreCounter;
import java.util.concurrent.TimeUnit;

/** Decides whether a document is past its expiry, and takes the step that makes it a tombstone. */
public record DocumentExpirer(LeaderState state, DocumentWriter documents) {
    private static final long MAX_ASSUMED_DOWNTIME_MILLIS = TimeUnit.HOURS.toMillis(1);
    private static final long MAX_REQUEST_MILLIS = TimeUnit.SECONDS.toMillis(5);

    /** Returns whether {@code key} is live in the newest state, and past its expiry. Reads no record. */
    public boolean isDue(Key key) {
        return state.mayHaveExpiries() && hasPassed(state.getExpiryMillis(key));
    }

    /** Like {@link #isDue}, for the committed state. */
    public boolean isCommittedDue(Key key) {
        return state.mayHaveExpiries()
                && hasPassed(state.getCommitted().getStorage().getDocuments().getExpiryMillis(key));
    }

    /** Returns whether a request that starts now may have to expire the document. */
    public boolean expiresSoon(Key key) {
        long expiryMillis = state.getExpiryMillis(key);
        return expiryMillis != Content.NO_EXPIRY && expiryMillis <= getTimeMillis() + MAX_REQUEST_MILLIS;
    }

    /** Requires that the document is not locked, and that no queued entry precedes the caller's request. */
    public void expireIfDue(Key key) {
        if (!isDue(key)) {
            return;
        }
        var current = documents.getMetadata(key);
        long expiryMillis = state.getExpiryMillis(key);
        expireDocument(key, current, expiryMillis);
        // If this time is corrected before the other site has reached it, only the marker makes the sites identical.
        if (!state.getContext().getSiteTime().isConfirmed() || expiryMillis > getSteadyTimeMillis()) {
            state.appendMutation(
                    Mutation.Kind.EXPIRY,
                    key,
                    current.version(),
                    current.vector(),
                    Content.EMPTY.withExpiry(expiryMillis));
        }
    }

    /** Expires the version that the other site has expired, if that is still current. */
    public void applyMarker(Mutation marker) {
        var key = marker.key();
        var current = documents.getMetadata(key);
        long expiryMillis = marker.content().expiryMillis();
        if (current.version().equals(marker.version()) && state.getExpiryMillis(key) == expiryMillis) {
            expireDocument(key, current, expiryMillis);
        }
    }

    /** Returns the time by which a request finds a document expired. */
    public long getTimeMillis() {
        var siteTime = state.getContext().getSiteTime();
        // Without the other site's time, a site cannot tell its downtime from a wrong clock.
        return siteTime.isConfirmed() || siteTime.getPurgeNanos() > 0
                ? getSweepTimeMillis()
                : Math.min(state.getContext().getWallMillis(), getSteadyTimeMillis() + MAX_ASSUMED_DOWNTIME_MILLIS);
    }

    /** Returns the running time, without the forward steps that the other site does not confirm. */
    long getSweepTimeMillis() {
        long nowMillis = state.getContext().getWallMillis();
        return state.getContext().getSiteTime().isConfirmed() ? nowMillis : Math.min(nowMillis, getSteadyTimeMillis());
    }

    /** Returns the latest time that needs no recent forward step beyond the bound. */
    private long getSteadyTimeMillis() {
        return TimeUnit.NANOSECONDS.toMillis(state.getClock().getFloorLimit().getNanos())
                + state.getContext().getSettings().clockSkewBound().toMillis();
    }

    private void expireDocument(Key key, DocumentMetadata current, long expiryMillis) {
        documents.writeTombstone(key, current, current.version(), current.vector(), expiryMillis);
        state.getContext().countEvent(StoreCounter.DOCUMENTS_EXPIRED);
    }

    private boolean hasPassed(long expiryMillis) {
        return expiryMillis != Content.NO_EXPIRY && expiryMillis <= getTimeMillis();
    }
}
