package io.twinsite.audit.history;

/**
 * The change feed's refusal of one partition's cursor, after which the reader discarded its copy of that partition.
 *
 * @param cursor the refused cursor; empty if the reader had none
 */
public record FeedExpiration(Site site, int partition, String cursor, long nanos) {}
