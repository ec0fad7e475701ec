/** Provides deterministic in-memory storage with fault injection, for tests and the simulator. */
package io.twinsite.storage.memory;
