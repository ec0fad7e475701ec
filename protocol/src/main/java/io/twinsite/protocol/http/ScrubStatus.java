package io.twinsite.protocol.http;

import java.util.Locale;

/**
 * The progress of one background scrub since the node started.
 *
 * @param passFraction the checked share of the current pass; 1 between passes
 * @param unverifiedSeconds the time since the last pass ended or, before the first, since the node started
 */
public record ScrubStatus(
        Target target, long completedPassCount, double passFraction, long checkedBytes, long unverifiedSeconds) {
    /** The files that a scrub reads. */
    public enum Target {
        SEGMENTS,
        ROCKSDB,
        WAL;

        public String getName() {
            return name().toLowerCase(Locale.ROOT);
        }
    }
}
