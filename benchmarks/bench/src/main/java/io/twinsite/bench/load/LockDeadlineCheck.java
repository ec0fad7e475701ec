package io.twinsite.bench.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.twinsite.bench.check.ViolationKind;
import io.twinsite.bench.check.Violations;
import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.tools.ToolException;
import io.twinsite.tools.api.ApiClient;
import io.twinsite.tools.api.ApiRequest;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * Checks P4. Reads only bound a replicated write's delay, and overload refuses them. If the bounds include the limit, the
 * write counts as late unless every node's own histogram shows no late drain. Thread-safe.
 */
final class LockDeadlineCheck {
    private static final Pattern LAST_BUCKETS =
            Pattern.compile("(?m)^twinsite_lock_drain_seconds_bucket\\{.*le=\"(?:10\\.0|\\+Inf)\"} (\\S+)$");

    private final Violations violations;
    private final Queue<Supplier<String>> undecidedWrites = new ConcurrentLinkedQueue<>();

    LockDeadlineCheck(Violations violations) {
        this.violations = violations;
    }

    /** Returns whether every node answers, and has drained each queue within the limit since its start. */
    static boolean areAllDrainsTimely(ClusterFile cluster) {
        return cluster.getNodes().stream().allMatch(node -> {
            try (var client = ApiClient.forNode(cluster, node.name())) {
                return areDrainsTimely(new String(client.fetchBytes(ApiRequest.get(ApiPaths.METRICS)), UTF_8));
            } catch (ToolException _) {
                return false;
            }
        });
    }

    static boolean areDrainsTimely(String metrics) {
        List<String> counts = LAST_BUCKETS
                .matcher(metrics)
                .results()
                .map(bucket -> bucket.group(1))
                .toList();
        return counts.size() == 2 && counts.getFirst().equals(counts.getLast());
    }

    void recordDelay(long minDelayNanos, long maxDelayNanos, Supplier<String> writeDescription) {
        Supplier<String> description = () -> "min_delay_ms=%d, max_delay_ms=%d, limit_ms=%d, %s"
                .formatted(
                        NANOSECONDS.toMillis(minDelayNanos),
                        NANOSECONDS.toMillis(maxDelayNanos),
                        Locking.MAX_DELAY.toMillis(),
                        writeDescription.get());
        if (minDelayNanos > Locking.MAX_DELAY.toNanos()) {
            violations.addViolation(ViolationKind.LATE_DEFERRED_WRITE, description);
        } else if (maxDelayNanos > Locking.MAX_DELAY.toNanos()) {
            undecidedWrites.add(description);
        }
    }

    /** Call it once, after the last {@link #recordDelay}. */
    void resolveUndecidedWrites(BooleanSupplier areDrainsTimely) {
        if (!undecidedWrites.isEmpty() && !areDrainsTimely.getAsBoolean()) {
            undecidedWrites.forEach(write -> violations.addViolation(ViolationKind.LATE_DEFERRED_WRITE, write));
        }
    }
}
