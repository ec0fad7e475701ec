package io.twinsite.tools.importer;

import io.twinsite.tools.Share;
import java.time.Duration;

/**
 * What one importer does.
 *
 * @param partitions the importer's share of the site's partitions
 * @param startsAtEnd whether to skip the documents that changed before the start
 * @param rewritesBody whether to write the unchanged body back together with the metadata
 * @param delay how long a change waits, so that further changes to its key cost no further import
 */
public record ImporterSettings(
        String site, Share partitions, boolean startsAtEnd, boolean rewritesBody, Duration delay) {
    public static final Duration DEFAULT_DELAY = Duration.ofSeconds(1);
}
