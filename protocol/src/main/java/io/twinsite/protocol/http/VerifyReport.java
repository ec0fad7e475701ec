package io.twinsite.protocol.http;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The progress or the result of a verification.
 *
 * @param backlogCount the mutations that replication has yet to resolve, while {@code DRAINING}; null if a leader
 *     did not answer
 * @param scannedFraction the share of all keys compared so far, from 0 to 1, estimated from the scan positions
 * @param documentCount the keys compared so far, tombstones included
 * @param replicaCount the replicas compared so far
 * @param differences the first {@link #MAX_DIFFERENCES} of {@code differenceCount} differing keys
 * @param notes why the result is {@code INCOMPLETE}
 */
public record VerifyReport(
        State state,
        @Nullable Long backlogCount,
        int verifiedPartitionCount,
        int partitionCount,
        double scannedFraction,
        long documentCount,
        int replicaCount,
        long differenceCount,
        List<Difference> differences,
        List<String> notes,
        long elapsedMillis) {
    public static final int MAX_DIFFERENCES = 100;

    /** The first two report progress; the other three are results. */
    public enum State {
        DRAINING,
        COMPARING,
        IDENTICAL,
        DIFFERENT,
        INCOMPLETE
    }

    /** A key on which the replicas disagree. */
    public record Difference(
            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String collection,

            String key,
            int partition,
            List<ReplicaView> replicas) {}

    /** What one node holds for a differing key. The nullable components are null if it holds nothing. */
    public record ReplicaView(
            String node,
            @Nullable VersionJson version,
            @Nullable VectorJson vector,
            boolean deleted,
            @Nullable String digest) {}
}
