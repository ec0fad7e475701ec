package io.twinsite.storage;

import java.util.concurrent.CompletableFuture;

/** Ends a read in {@link ShardStorage#readResident} that would wait for the disk. Repeat it after {@link #getLoad}. */
public final class NotResidentException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final transient CompletableFuture<?> load;

    public NotResidentException(CompletableFuture<?> load) {
        super("the data is being loaded", null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
        this.load = load;
    }

    /** Returns the background read. It completes normally even if it fails, because the repeated read reports that. */
    public CompletableFuture<?> getLoad() {
        return load;
    }
}
