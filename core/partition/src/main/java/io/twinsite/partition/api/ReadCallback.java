package io.twinsite.partition.api;

import io.twinsite.model.ContentView;
import io.twinsite.model.Metadata;
import java.util.function.Consumer;

/** A callback that can take the result of a {@link Request.Get} without attributes from views, instead of a response. */
public interface ReadCallback extends Consumer<Response> {
    /**
     * Offers a live document that has no lock and no queue. Returns false to get a {@link Response.Found} instead.
     *
     * @param content has a raw body, and is valid only during the call
     */
    boolean tryCompleteRead(Metadata metadata, ContentView content);
}
