package io.twinsite.server.http;

import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** A continuation whose first attempt needs no thread. {@link #get} completes the work, and is valid without that attempt. */
public interface PendingResponse extends Supplier<ApiResponse> {
    /** Starts the attempt without blocking. {@code onEnded} runs once, on {@code eventLoop}. */
    void startAttempt(Executor eventLoop, Runnable onEnded);

    /** Returns whether {@link #get} returns without blocking. */
    boolean isReady();
}
