package io.twinsite.partition.expiry;

import io.twinsite.partition.api.QueueListener;
import io.twinsite.partition.api.Response;
import java.util.function.Consumer;

/** The callback of a write that is answered with its document, such as {@code getAndTouch}. The commit confirms the leadership for {@code read}. If that is refused all the same, the client repeats the write. */
public record ReadAfterWrite(Consumer<Response> callback, Runnable read) implements Consumer<Response>, QueueListener {
    @Override
    public void accept(Response response) {
        if (response instanceof Response.Written) {
            read.run();
        } else {
            callback.accept(response);
        }
    }

    @Override
    public void onQueued() {
        if (callback instanceof QueueListener listener) {
            listener.onQueued();
        }
    }
}
