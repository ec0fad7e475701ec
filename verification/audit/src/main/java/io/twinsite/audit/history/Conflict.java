package io.twinsite.audit.history;

/**
 * One conflict record.
 *
 * @param valueId identifies the loser's body; 0 if the record has none
 */
public record Conflict(
        String key, Site lostAt, Version loser, Version winner, boolean deleted, long valueId, boolean bodyDiscarded) {}
