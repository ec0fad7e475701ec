package io.twinsite.protocol.http;

import org.jspecify.annotations.Nullable;

/**
 * The state of one site's clocks, and what wrong clocks have left behind.
 *
 * @param stepMillis the site's time minus the time that dates writes, at the node where they differ most; null if no
 *     majority of the site's clocks is known to agree
 * @param purgesStopped whether a node's view of the clocks stops its purges by age; null if no node reported it
 * @param futureVersionCount the documents and tombstones whose versions are beyond the skew bound in the future; null
 *     if it is unknown
 */
public record ClockSummary(
        @Nullable Long stepMillis,
        @Nullable Boolean purgesStopped,
        @Nullable Long futureVersionCount) {}
