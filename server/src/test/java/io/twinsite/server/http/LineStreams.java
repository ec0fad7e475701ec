package io.twinsite.server.http;

import io.netty.channel.embedded.EmbeddedChannel;

/** Creates streams for the tests of other packages. */
public final class LineStreams {
    private LineStreams() {}

    public static LineStream createEmbeddedStream() {
        return new LineStream(new EmbeddedChannel());
    }
}
