package io.twinsite.tools.migrate;

import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of a {@link Migration}.
 *
 * @param site the target site that receives the writes
 * @param quietPeriod how long the source must be without writes before a switch is safe
 * @param overwritesTarget whether a run without a checkpoint may start although the target has documents
 * @param acceptsRollbacks whether to continue although the source has asked for a rollback
 */
public record MigrationSettings(
        Source source,
        String site,
        Path checkpointFile,
        Duration quietPeriod,
        boolean overwritesTarget,
        boolean overridesPurges,
        boolean acceptsRollbacks) {
    /** A bucket of a Couchbase cluster or a Twinsite site. A {@code couchbases://} connection string selects TLS. */
    public record Source(
            String connectionString,
            String bucket,
            String username,
            String password,
            @Nullable Path caFile) {
        @Override
        public String toString() {
            return "%s, bucket=%s, username=%s".formatted(connectionString, bucket, username);
        }
    }
}
