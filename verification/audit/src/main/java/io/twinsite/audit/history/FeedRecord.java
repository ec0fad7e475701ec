package io.twinsite.audit.history;

import java.util.List;

/** The lines and refusals that one reader of each site's change feed received, in each reader's order. */
public record FeedRecord(List<Change> changes, List<FeedExpiration> expirations) {}
