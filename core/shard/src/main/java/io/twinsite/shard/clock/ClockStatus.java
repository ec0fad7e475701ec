package io.twinsite.shard.clock;

import org.jspecify.annotations.Nullable;

/**
 * One shard's view of the clocks.
 *
 * @param siteStepMillis the site's time minus the running time; null if no majority of the site's clocks agrees
 * @param purging whether purges by age may run
 */
public record ClockStatus(@Nullable Long siteStepMillis, boolean purging) {}
