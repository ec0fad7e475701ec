/** Stores document records in append-only, memory-mapped segment files. */
package io.twinsite.storage.segment;
