package io.twinsite.raft.link;

/**
 * The limits and timeouts of a link.
 *
 * @param timeoutMillis the silence after which the remote shard is unreachable
 * @param falseSuspicionMillis an answer within this time after the timeout doubles the timeout
 * @param timeoutResetMillis the time without a late answer after which the timeout returns to its initial value
 */
public record LinkSettings(
        int heartbeatIntervalMillis,
        int timeoutMillis,
        long falseSuspicionMillis,
        long timeoutResetMillis,
        int maxFragmentBytes) {}
