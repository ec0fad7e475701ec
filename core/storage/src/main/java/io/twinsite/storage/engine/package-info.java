/**
 * Implements what all engines share: write buffering, atomic flushes, the mutation log and snapshots.
 *
 * <p>A shard thread only changes memory. Between log entries it freezes those changes, and an injected executor commits
 * them to a key-value store in one batch. An engine supplies that store and a {@link
 * io.twinsite.storage.engine.DocumentBackend}. This package starts no threads and is deterministic.
 */
package io.twinsite.storage.engine;
