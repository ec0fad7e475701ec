package io.twinsite.partition.lock;

import io.twinsite.model.Key;
import io.twinsite.partition.api.Response;
import io.twinsite.storage.DamagedDocumentException;

/** Tells a lock how damage to its document affects its queue. */
public interface DamageCheck {
    /** Returns the answer to a request that cannot wait for the repair of {@code key}. */
    Response.Failure createFailure(Key key);

    /** Returns whether only a put, a delete or a rebuild can give {@code key} metadata again. */
    boolean isMetadataBeyondRepair(Key key);

    /**
     * Throws {@link DamagedDocumentException} if the queue of {@code key} must wait for a repair. A lost body does not
     * delay it, because a queued write may replace it.
     */
    void requireDrainable(Key key);
}
