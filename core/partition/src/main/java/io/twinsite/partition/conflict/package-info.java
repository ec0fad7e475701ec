/** Stores, queries and purges a partition's conflict log. */
package io.twinsite.partition.conflict;
