/** Saves a replica's unshipped writes for an operator, before a forced recovery or a new history discards them. */
package io.twinsite.partition.salvage;
