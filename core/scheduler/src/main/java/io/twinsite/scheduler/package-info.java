/** Divides the time of a shard's thread among classes of work. Performs no I/O and starts no threads. */
package io.twinsite.scheduler;
