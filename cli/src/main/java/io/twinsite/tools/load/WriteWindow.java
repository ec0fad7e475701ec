package io.twinsite.tools.load;

import io.twinsite.model.Key;
import java.util.LinkedHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** One thread's bounded window of concurrent writes. Writes with equal keys keep their order. */
public final class WriteWindow {
    private record PendingWrite(
            ContentWrite write, CompletableFuture<WriteOutcome> outcome, Consumer<WriteOutcome> listener) {}

    private final Function<ContentWrite, CompletableFuture<WriteOutcome>> sender;
    private final int maxPendingCount;
    private final int maxPendingBytes;
    private final LinkedHashMap<Key, PendingWrite> pendingWrites = new LinkedHashMap<>();
    private long pendingBytes;

    public WriteWindow(
            Function<ContentWrite, CompletableFuture<WriteOutcome>> sender, int maxPendingCount, int maxPendingBytes) {
        this.sender = sender;
        this.maxPendingCount = maxPendingCount;
        this.maxPendingBytes = maxPendingBytes;
    }

    /** Sends {@code write} once the window has room. {@code listener} runs within a later call on this thread. */
    public void submitWrite(ContentWrite write, Consumer<WriteOutcome> listener) {
        while (pendingWrites.size() >= maxPendingCount
                || pendingBytes >= maxPendingBytes
                || pendingWrites.containsKey(write.key())) {
            completeOldestWrite();
        }
        pendingWrites.put(write.key(), new PendingWrite(write, sender.apply(write), listener));
        pendingBytes += write.content().getSizeBytes();
    }

    public void completeWrites() {
        while (!pendingWrites.isEmpty()) {
            completeOldestWrite();
        }
    }

    private void completeOldestWrite() {
        PendingWrite pending = pendingWrites.pollFirstEntry().getValue();
        pendingBytes -= pending.write().content().getSizeBytes();
        pending.listener().accept(pending.outcome().join());
    }
}
