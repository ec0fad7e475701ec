package io.twinsite.protocol.http;

/**
 * The outcome of a purge of conflict records.
 *
 * @param retainedCount the matching records that stay, because their loser's body is in transit, or because only a clock
 *     step or downtime gives them the requested age
 */
public record PurgeResult(long purgedCount, long retainedCount) {}
