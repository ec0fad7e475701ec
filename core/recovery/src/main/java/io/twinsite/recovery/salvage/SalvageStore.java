package io.twinsite.recovery.salvage;

import io.twinsite.partition.api.SalvagedItem;
import java.util.List;
import java.util.concurrent.Future;

/** Keeps a node's salvaged items until their partitions have reinserted them. No method waits for I/O. */
public interface SalvageStore {
    /** Returns false while too many writes wait to be stored. */
    boolean hasQueueSpace();

    SalvageFile createFile(int partition);

    /** The items of one replica: its unshipped writes in stream order, its queues, and its conflict records. */
    interface SalvageFile {
        void appendItems(List<SalvagedItem> items);

        /** Makes the file durable. {@code unreadableCount} counts the damaged records, which may have been writes. */
        Future<?> completeFile(long unreadableCount);
    }
}
