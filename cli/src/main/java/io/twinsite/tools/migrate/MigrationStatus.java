package io.twinsite.tools.migrate;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The progress of one run of a {@link Migration}.
 *
 * @param skippedCount the changes that were not newer than the target's documents
 * @param remainingCount an upper bound on the source's changes that are not copied; null if the source did not answer
 * @param lagMillis how long ago the source had no change that is still missing; null until that has happened
 */
public record MigrationStatus(
        State state,
        long copiedCount,
        long skippedCount,
        @Nullable Long remainingCount,
        @Nullable Long lagMillis,
        List<Integer> rolledBackPartitions) {
    /** What the switch waits for. */
    public enum State {
        SOURCE_UNREACHABLE("the source does not answer for every partition"),
        TARGET_UNREACHABLE("the target does not answer for every partition"),
        COPYING("copying"),
        FOLLOWING("following; stop the source's writers to switch"),
        SOURCE_BEHIND("the source lacks changes that it has sent, and may roll back"),
        REPLICATING("waiting for the other site"),
        SAFE_TO_SWITCH("safe to switch");

        private final String description;

        State(String description) {
            this.description = description;
        }

        public String getDescription() {
            return description;
        }
    }
}
