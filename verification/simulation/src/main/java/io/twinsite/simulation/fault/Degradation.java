package io.twinsite.simulation.fault;

import io.twinsite.shard.health.HealthReason;
import org.jspecify.annotations.Nullable;

/** Conditions under which nodes keep running, but slowly or half connected. */
public enum Degradation {
    SLOW_SYNC(HealthReason.SLOW_DISK),
    LOW_IOPS(HealthReason.SLOW_DISK),
    NETWORK_DELAY(HealthReason.SLOW_NETWORK),
    INTERMITTENT_PAUSE(HealthReason.PROCESS_PAUSES),
    FULL_DISK(HealthReason.DISK_FULL),
    CUT_FROM_OTHER_SITE(HealthReason.CUT_FROM_OTHER_SITE),
    SITE_SLOW_SYNC(null),
    SITE_NETWORK_DELAY(null),
    SITE_INTERMITTENT_PAUSE(null),
    SITE_NOISE(null),
    CUT_FROM_ONE_PEER(null),
    CUT_LINK_WITH_SLOW_HEALING(null);

    private final @Nullable HealthReason expectedReason;

    Degradation(@Nullable HealthReason expectedReason) {
        this.expectedReason = expectedReason;
    }

    /** Returns null if no node may become unhealthy, and no leadership may move. */
    public @Nullable HealthReason getExpectedReason() {
        return expectedReason;
    }
}
