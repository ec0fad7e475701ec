/** Saves a replica's unshipped writes before a forced recovery or a new history discards them, and reinserts them. */
package io.twinsite.recovery.salvage;
