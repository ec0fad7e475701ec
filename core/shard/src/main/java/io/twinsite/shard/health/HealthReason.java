package io.twinsite.shard.health;

import java.util.Locale;

/** Why a node is unhealthy. The labels appear in alerts and metrics. */
public enum HealthReason {
    SLOW_DISK,
    PROCESS_PAUSES,
    SLOW_NETWORK,
    CUT_FROM_PEERS,
    CUT_FROM_OTHER_SITE,
    DISK_FULL,
    CLOCK_SKEW;

    public String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }
}
