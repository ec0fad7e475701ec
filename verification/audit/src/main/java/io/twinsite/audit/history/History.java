package io.twinsite.audit.history;

import java.util.List;
import java.util.Map;

/**
 * The record of one run.
 *
 * @param feed from the readers that follow the feed continuously
 * @param pausedFeed from the readers that pause between responses, so that their cursors can expire
 * @param omittedBodyCounts the mutations that each site reported to have sent without a body
 * @param nodeFaultsStartNanos only the link failed before this time
 * @param convergedNanos writes had stopped and replication had drained at this time
 */
public record History(
        List<Operation> operations,
        FeedRecord feed,
        FeedRecord pausedFeed,
        FeedSettings feedSettings,
        List<Conflict> conflicts,
        Map<Site, Long> omittedBodyCounts,
        long nodeFaultsStartNanos,
        long convergedNanos) {}
