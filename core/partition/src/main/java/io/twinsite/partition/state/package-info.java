/** Defines the format of a partition's Raft entries, and applies them to storage on every replica. */
package io.twinsite.partition.state;
