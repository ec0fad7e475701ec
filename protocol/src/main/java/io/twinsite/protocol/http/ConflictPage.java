package io.twinsite.protocol.http;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of conflict records.
 *
 * @param nextCursor null on the last page; any other page may hold fewer than {@code limit} records
 * @param notes why records may be missing: a site is unreachable, or has lost part of its log
 */
public record ConflictPage(
        List<ConflictJson> conflicts, @Nullable String nextCursor, List<String> notes) {
    public static final int DEFAULT_LIMIT = 100;
    public static final int MAX_LIMIT = 10_000;

    /** How long a node waits for a page of the other site. */
    public static final Duration CROSS_SITE_TIMEOUT = Duration.ofMinutes(10);
}
