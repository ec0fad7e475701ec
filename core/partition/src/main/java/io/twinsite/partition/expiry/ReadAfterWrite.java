package io.twinsite.partition.expiry;

import io.twinsite.partition.api.QueueListener;
import io.twinsite.partition.api.Response;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The callback of a write that is answered with the version that it wrote, such as {@code getAndTouch}. */
public final class ReadAfterWrite implements Consumer<Response>, QueueListener {
    private final Consumer<Response> callback;
    private final Consumer<Consumer<Response>> committedReader;
    private final Runnable repetition;
    private @Nullable Response result;

    /**
     * A queued write has no {@linkplain #setResult result}, so {@code committedReader} reads the document at its commit. If a
     * later write has replaced it by then, {@code repetition} submits the request again.
     */
    public ReadAfterWrite(
            Consumer<Response> callback, Consumer<Consumer<Response>> committedReader, Runnable repetition) {
        this.callback = callback;
        this.committedReader = committedReader;
        this.repetition = repetition;
    }

    /** Sets the answer to a success, which was read as soon as the write was evaluated. */
    public void setResult(Response newResult) {
        result = newResult;
    }

    @Override
    public void accept(Response response) {
        if (!(response instanceof Response.Written written)) {
            callback.accept(response);
        } else if (result != null) {
            callback.accept(result);
        } else {
            committedReader.accept(read -> {
                if (read instanceof Response.Found found
                        && !found.document().metadata().version().equals(written.version())) {
                    repetition.run();
                } else {
                    callback.accept(read);
                }
            });
        }
    }

    @Override
    public void onQueued() {
        if (callback instanceof QueueListener listener) {
            listener.onQueued();
        }
    }
}
