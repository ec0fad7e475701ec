/**
 * Streams each partition's writes to the other site and resolves the writes that arrive from it.
 *
 * <p>Reaches a store only through {@code ChangeSource} and {@code TargetStore}. Performs no I/O and starts no threads.
 */
package io.twinsite.replicator;
