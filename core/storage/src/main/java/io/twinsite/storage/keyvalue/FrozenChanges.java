package io.twinsite.storage.keyvalue;

import java.util.function.Consumer;

/**
 * One component's contribution to a flush.
 *
 * @param batchWriter runs on the flush thread, so it may read only immutable state
 * @param onDurable runs on the shard thread after the commit
 */
public record FrozenChanges(Consumer<KeyValueStore.Batch> batchWriter, Runnable onDurable) {}
