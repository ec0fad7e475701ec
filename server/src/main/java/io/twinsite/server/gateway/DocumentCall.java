package io.twinsite.server.gateway;

import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One attempt of a request at its partition's leader, without a thread.
 *
 * @param listener runs once, on {@code executor}. It receives null if the request may and must be repeated through the
 *     blocking methods of {@link DocumentGateway}, which wait for a leader and reserve memory for large bodies
 */
public record DocumentCall(Request request, Executor executor, Consumer<@Nullable Response> listener) {
    /** The limit on the body of a request, and on that of the document that it reads. */
    public static final int MAX_BODY_BYTES = 16 << 10;
}
