package io.twinsite.audit.history;

import java.util.List;
import java.util.Map;

/**
 * The record of one run.
 *
 * @param omittedBodyCounts the mutations that each site reported to have sent without a body
 * @param nodeFaultsStartNanos only the link failed before this time
 * @param convergedNanos writes had stopped and replication had drained at this time
 */
public record History(
        List<Operation> operations,
        List<Change> changes,
        List<FeedExpiration> feedExpirations,
        FeedSettings feedSettings,
        List<Conflict> conflicts,
        Map<Site, Long> omittedBodyCounts,
        long nodeFaultsStartNanos,
        long convergedNanos) {}
