package io.twinsite.server.verify;

import io.twinsite.model.Key;
import io.twinsite.server.gateway.Blocking;
import io.twinsite.server.gateway.Deadline;
import io.twinsite.server.peer.RpcException;
import io.twinsite.shard.peer.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Gatherers;

/**
 * Carries out each read as a series of short calls, and repeats a call that fails. Neither a slow disk nor a restart
 * therefore ends a verification, however long it takes.
 *
 * @param retryTimeout the time after a call's first failure for which it is repeated
 */
record ResumingReplicas(ReplicaAccess replicas, Duration retryTimeout) implements ReplicaAccess {
    static final int MAX_SAMPLES_PER_CALL = 64;
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

    @Override
    public RangeDigest digestRange(NodeId node, RangeQuery query) {
        RangeDigest digest = callWithRetries(() -> replicas.digestRange(node, query));
        while (digest.suspended()) {
            RangeQuery remainder = query.resumeAfter(digest);
            digest = digest.appendDigest(callWithRetries(() -> replicas.digestRange(node, remainder)));
        }
        return digest;
    }

    @Override
    public KeySamples sampleKeys(NodeId node, KeyQuery query) {
        var samples = new ArrayList<KeySample>();
        for (List<Key> keys : query.keys().stream()
                .gather(Gatherers.windowFixed(MAX_SAMPLES_PER_CALL))
                .toList()) {
            samples.addAll(callWithRetries(() ->
                            replicas.sampleKeys(node, new KeyQuery(query.partition(), keys, query.cutoffMillis())))
                    .samples());
        }
        return new KeySamples(samples);
    }

    private <T> T callWithRetries(Supplier<T> call) {
        Deadline deadline = null;
        while (true) {
            try {
                return call.get();
            } catch (RpcException failure) {
                deadline = deadline == null ? Deadline.fromNow(retryTimeout) : deadline;
                if (deadline.hasExpired()) {
                    throw failure;
                }
                Blocking.sleepFor(RETRY_INTERVAL);
            }
        }
    }
}
