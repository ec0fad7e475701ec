package io.twinsite.partition.api;

import io.twinsite.model.Metadata;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A callback that keeps the result of a {@link SmallWrite} until its commit, so that a success allocates no response. It
 * gets exactly one call of either {@link #completeWrite} or {@link #accept}.
 */
public interface WriteCallback extends Consumer<Response> {
    /** Copies what it needs of {@link Response.Written}. The write may still fail. */
    void prepareWrite(Metadata written, boolean imported);

    /** Signals that the prepared write is committed. */
    void completeWrite();

    /** Returns {@code callback}, or an adapter that passes it a {@link Response.Written}. */
    static WriteCallback of(Consumer<Response> callback) {
        if (callback instanceof WriteCallback writeCallback) {
            return writeCallback;
        }
        return new WriteCallback() {
            private @Nullable Response response;

            @Override
            public void prepareWrite(Metadata written, boolean imported) {
                response = Response.Written.of(written, imported);
            }

            @Override
            public void completeWrite() {
                callback.accept(Objects.requireNonNull(response));
            }

            @Override
            public void accept(Response failure) {
                callback.accept(failure);
            }
        };
    }
}
