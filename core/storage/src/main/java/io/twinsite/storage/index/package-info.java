/** Maps each partition's keys to record locations in off-heap memory, and persists that map. */
package io.twinsite.storage.index;
