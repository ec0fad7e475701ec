package io.twinsite.partition.salvage;

import io.twinsite.model.Mutation;
import java.util.List;
import java.util.concurrent.Future;

/** Keeps a node's salvaged writes until an operator removes them. No method waits for I/O. */
public interface SalvageStore {
    /** Returns false while too many writes wait to be stored. */
    boolean hasQueueSpace();

    SalvageFile createFile(int partition);

    /** The writes of one replica, in stream order. */
    interface SalvageFile {
        /** The bodies are not compressed. */
        void appendWrites(List<Mutation> writes);

        /** Makes the file durable. {@code unreadableCount} counts the damaged records, which may have been writes. */
        Future<?> completeFile(long unreadableCount);
    }
}
