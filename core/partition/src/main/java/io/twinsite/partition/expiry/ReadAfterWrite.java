package io.twinsite.partition.expiry;

import io.twinsite.partition.api.QueueListener;
import io.twinsite.partition.api.Response;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The callback of a write that is answered with the version that it wrote, such as {@code getAndTouch}. */
public final class ReadAfterWrite implements Consumer<Response>, QueueListener {
    private final Consumer<Response> callback;
    private @Nullable Response result;

    public ReadAfterWrite(Consumer<Response> callback) {
        this.callback = callback;
    }

    /** Sets the answer to a success that was not queued. A queue's drain supplies the answer itself. */
    public void setResult(Response newResult) {
        result = newResult;
    }

    @Override
    public void accept(Response response) {
        callback.accept(response instanceof Response.Written ? Objects.requireNonNull(result) : response);
    }

    @Override
    public void onQueued() {
        if (callback instanceof QueueListener listener) {
            listener.onQueued();
        }
    }
}
