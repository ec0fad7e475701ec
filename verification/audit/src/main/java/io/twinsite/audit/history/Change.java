package io.twinsite.audit.history;

/**
 * One line of a site's change feed.
 *
 * @param segment equal for two lines of a partition only if their cursors show that no change between them was skipped
 * @param readIndex how often the reader had discarded its copy of the partition and started from the beginning
 */
public record Change(
        Site site,
        String key,
        Request.Kind kind,
        Version version,
        long cas,
        long segment,
        String cursor,
        int readIndex) {
    /** The segment that starts with a partition's first change. */
    public static final long FIRST_SEGMENT = 0;
}
