package io.twinsite.simulation.cluster;

import java.util.List;

/** An event after which {@code groups} of one site have gone backward (rule 10). Its kind decides what is still promised. */
public record Disaster(List<GroupId> groups, Kind kind) {
    public enum Kind {
        /** Every node starts from empty disks. */
        WIPE,
        /** As {@link #WIPE}, and the operator makes partitions serve without waiting for the other site. */
        WIPE_WITH_OVERRIDE,
        /** Every node starts from a backup. */
        RESTORE,
        /** As {@link #RESTORE}, in a run without any other fault, so that the other site is always reachable. */
        RESTORE_WITH_LINK,
        /** Single partitions go backward, at times that the checkers cannot observe. */
        PARTIAL
    }
}
