package io.twinsite.storage;

import java.time.Duration;

/**
 * The background scrub since the engine opened.
 *
 * @param completedPassCount the passes that have checked every file
 * @param passFraction the checked share of the current pass; 1 between passes
 * @param checkedBytes the bytes read in all passes
 * @param unverifiedTime the running time since the last pass ended, which may have been before a restart
 */
public record ScrubProgress(long completedPassCount, double passFraction, long checkedBytes, Duration unverifiedTime) {
    public static final ScrubProgress NOT_STARTED = new ScrubProgress(0, 0, 0, Duration.ZERO);
}
