package io.twinsite.partition.lock;

import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.storage.DamagedDocumentException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Tells a leader how damage to a document affects its requests, its queue and the other site's mutations. */
public interface DamageCheck {
    /** Takes a request that met damage before it had any effect. */
    void holdRequest(Request request, Consumer<Response> callback);

    /** Returns whether no intact copy of the document is reachable. */
    boolean isLost(Key key);

    /** Returns the metadata against which to resolve the other site's mutation, or null if that must be deferred. */
    @Nullable
    DocumentMetadata findResolvableMetadata(Key key);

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
