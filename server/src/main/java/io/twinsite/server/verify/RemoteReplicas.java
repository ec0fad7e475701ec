package io.twinsite.server.verify;

import io.twinsite.server.gateway.Procedure;
import io.twinsite.server.node.NodeServices;
import io.twinsite.shard.peer.NodeId;
import java.time.Duration;

/** Runs the {@link ReplicaScanner} and the {@link SnapshotScanner} of any node. */
final class RemoteReplicas implements ReplicaAccess, SnapshotAccess {
    private static final Duration CALL_TIMEOUT = Duration.ofMinutes(2);

    private final Procedure<RangeQuery, RangeDigest> digestProcedure;
    private final Procedure<KeyQuery, KeySamples> sampleProcedure;
    private final Procedure<SnapshotQuery, SnapshotDigest> snapshotProcedure;

    RemoteReplicas(NodeServices services, ReplicaScanner scanner, SnapshotScanner snapshots) {
        snapshotProcedure = new Procedure<>(
                services,
                "verify.digest_snapshot",
                SnapshotQuery.class,
                SnapshotDigest.class,
                snapshots::digestSnapshot);
        digestProcedure = new Procedure<>(
                services, "verify.digest_range", RangeQuery.class, RangeDigest.class, scanner::digestRange);
        sampleProcedure =
                new Procedure<>(services, "verify.sample_keys", KeyQuery.class, KeySamples.class, scanner::sampleKeys);
    }

    @Override
    public RangeDigest digestRange(NodeId node, RangeQuery query) {
        return digestProcedure.callNode(node, query, CALL_TIMEOUT);
    }

    @Override
    public KeySamples sampleKeys(NodeId node, KeyQuery query) {
        return sampleProcedure.callNode(node, query, CALL_TIMEOUT);
    }

    @Override
    public SnapshotDigest digestSnapshot(NodeId node, SnapshotQuery query) {
        return snapshotProcedure.callNode(node, query, CALL_TIMEOUT);
    }
}
