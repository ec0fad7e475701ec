/** Defines what a host supplies to the replicator, and the status that it gets back. */
package io.twinsite.replicator.api;
