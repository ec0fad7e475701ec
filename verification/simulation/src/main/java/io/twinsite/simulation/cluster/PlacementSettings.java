package io.twinsite.simulation.cluster;

import io.twinsite.model.ReplicaLayout;
import java.time.Duration;
import java.util.List;

/** The first placement of a run, and the settings of its coordinators. */
public record PlacementSettings(ReplicaLayout initialLayout, ReplicaLayout layout, Duration replacementDelay) {
    public static final PlacementSettings DEFAULTS =
            new PlacementSettings(ReplicaLayout.DISJOINT, ReplicaLayout.DISJOINT, Duration.ofMinutes(10));

    static PlacementSettings drawSettings(Scheduler scheduler) {
        List<ReplicaLayout> layouts = List.of(ReplicaLayout.values());
        return new PlacementSettings(
                scheduler.pickElement(layouts),
                scheduler.pickElement(layouts),
                scheduler.pickElement(List.of(Duration.ofSeconds(1), DEFAULTS.replacementDelay())));
    }
}
