/** Converts what earlier releases left on disk into the current formats, where it enters the partition. */
package io.twinsite.partition.migration;
