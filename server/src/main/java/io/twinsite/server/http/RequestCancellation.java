package io.twinsite.server.http;

import io.netty.channel.Channel;
import io.twinsite.protocol.http.ProblemCode;
import java.util.function.Supplier;

/** Ends the waiting of a handler whose client has gone. An interrupt would also close any file channel in use. */
public final class RequestCancellation {
    private static final ScopedValue<Channel> CLIENT_CHANNEL = ScopedValue.newInstance();

    private RequestCancellation() {}

    /** Throws if the current thread runs a cancellable handler whose client has disconnected. */
    public static void requireConnectedClient() {
        if (CLIENT_CHANNEL.isBound() && !CLIENT_CHANNEL.get().isActive()) {
            throw new ApiException(ProblemCode.UNAVAILABLE, "the client has disconnected");
        }
    }

    /** {@code handler} must have no side effects. */
    static ApiResponse callCancellably(Channel channel, Supplier<ApiResponse> handler) {
        return ScopedValue.where(CLIENT_CHANNEL, channel).call(handler::get);
    }
}
