package io.twinsite.tools.load;

import io.twinsite.model.Content;
import io.twinsite.model.Key;
import io.twinsite.tools.ToolException;
import java.util.concurrent.CompletableFuture;

/** The requests that a {@link WriteResolver} sends to one site. A read that fails completes with a {@link ToolException}. */
interface ContentStore {
    CompletableFuture<DocumentState> readState(Key key);

    /** Returns whether the document has the body and the flags of {@code content}. */
    CompletableFuture<Boolean> hasContent(Key key, Content content);

    /** Sends {@code write} once, to its partition's leader. No node forwards it to a later leader. */
    CompletableFuture<WriteOutcome> sendAttempt(ContentWrite write);
}
