package io.twinsite.store.repair;

import io.twinsite.model.Attributes;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import io.twinsite.storage.DamagedDocumentException;
import io.twinsite.store.api.ErrorCode;
import io.twinsite.store.api.Response;
import io.twinsite.store.document.DocumentWriter;
import io.twinsite.store.document.Failures;
import io.twinsite.store.document.PartitionClock;
import io.twinsite.store.lock.LockManager;
import io.twinsite.store.proposal.LeaderState;

/** Replaces a lost document with a tombstone, at an operator's request. Unlike a delete, that needs no metadata. */
public final class LossAcceptor {
    private static final DocumentMetadata UNKNOWN_METADATA =
            new DocumentMetadata(Version.NONE, VersionVector.EMPTY, false, 1, 0, Attributes.EMPTY);

    private final LeaderState state;
    private final DocumentWriter documents;
    private final PartitionClock clock;
    private final LockManager locks;
    private final DamageGuard guard;

    public LossAcceptor(
            LeaderState state, DocumentWriter documents, PartitionClock clock, LockManager locks, DamageGuard guard) {
        this.state = state;
        this.documents = documents;
        this.clock = clock;
        this.locks = locks;
        this.guard = guard;
    }

    public Response deleteLostDocument(Key key) {
        DocumentMetadata current = UNKNOWN_METADATA;
        boolean isLost = false;
        try {
            current = documents.getMetadata(key);
            var _ = state.getContent(key);
        } catch (DamagedDocumentException _) {
            isLost = guard.isLost(key);
        }
        if (!isLost) {
            return new Response.Failure(ErrorCode.INVALID, "the document is not lost: key=" + key);
        }
        // The holder received the body with its lock, and may write it back.
        if (locks.isLockCommitted(key)) {
            return Failures.ofLocked(key);
        }
        long timestamp = Math.max(clock.issueTimestamp(), documents.getTimestampFloor(current) + 1);
        clock.observeTimestamp(timestamp);
        var version = new Version(timestamp, state.getContext().getSite());
        var tombstone = documents.writeLocal(key, current, version, null, current.localAttributes());
        return new Response.Written(version, tombstone.cas(), tombstone.vector());
    }
}
