/** Provides a node's data directory, and the file interface that lets the write-ahead log run on a simulated disk. */
package io.twinsite.storage.disk;
