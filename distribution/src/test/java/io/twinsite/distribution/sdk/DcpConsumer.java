package io.twinsite.distribution.sdk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.couchbase.client.dcp.Client;
import com.couchbase.client.dcp.StreamFrom;
import com.couchbase.client.dcp.StreamTo;
import com.couchbase.client.dcp.highlevel.DatabaseChangeListener;
import com.couchbase.client.dcp.highlevel.Deletion;
import com.couchbase.client.dcp.highlevel.DocumentChange;
import com.couchbase.client.dcp.highlevel.Mutation;
import com.couchbase.client.dcp.highlevel.Rollback;
import com.couchbase.client.dcp.highlevel.StreamEnd;
import com.couchbase.client.dcp.highlevel.StreamFailure;
import com.couchbase.client.dcp.highlevel.StreamOffset;
import com.couchbase.client.dcp.message.StreamEndReason;
import io.twinsite.distribution.fixture.Conditions;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.protocol.config.Role;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Keeps a copy of the east site with the official DCP client. */
final class DcpConsumer implements DatabaseChangeListener, AutoCloseable {
    static final int BUFFER_BYTES = 64 << 10;

    final Client client;
    final Map<String, DocumentChange> changesByKey = new ConcurrentHashMap<>();
    final Map<Integer, StreamOffset> offsets = new ConcurrentHashMap<>();
    final Set<Integer> rolledBackPartitions = ConcurrentHashMap.newKeySet();
    final Set<Integer> completedPartitions = ConcurrentHashMap.newKeySet();
    private final List<Throwable> failures = new CopyOnWriteArrayList<>();
    private final List<DocumentChange> unacknowledgedChanges = new CopyOnWriteArrayList<>();
    private boolean isPaused;

    DcpConsumer(TestCluster cluster, Role role, Consumer<Client.Builder> customizer) {
        ClusterFile file = cluster.getClusterFile();
        var user = cluster.getLocalCluster().getCredentials().getUser(role);
        var builder = Client.builder()
                .connectionString(file.getSite("east").connectionString())
                .credentials(user.username(), user.password())
                .bucket(ClusterFile.DEFAULT_BUCKET)
                .collectionsAware(true)
                .flowControl(BUFFER_BYTES)
                .socketConnectTimeout(Conditions.TIMEOUT.toMillis())
                .bootstrapTimeout(Conditions.TIMEOUT)
                .securityConfig(security -> security.enableTls(true).trustCertificate(file.caFile()));
        customizer.accept(builder);
        client = builder.build();
        client.nonBlockingListener(this);
    }

    DcpConsumer startStreams(StreamFrom from, StreamTo to) {
        client.connect().then(client.initializeState(from, to)).block(Conditions.TIMEOUT);
        client.startStreaming().block(Conditions.TIMEOUT);
        return this;
    }

    DcpConsumer resumeStreams(Map<Integer, StreamOffset> savedOffsets) {
        client.connect().block(Conditions.TIMEOUT);
        var allOffsets = new HashMap<>(savedOffsets);
        for (int partition = 0; partition < client.numPartitions(); partition++) {
            allOffsets.putIfAbsent(partition, StreamOffset.ZERO);
        }
        client.resumeStreaming(allOffsets).block(Conditions.TIMEOUT);
        return this;
    }

    /** While paused, the consumer acknowledges nothing. */
    synchronized void setPaused(boolean paused) {
        isPaused = paused;
        if (!paused) {
            unacknowledgedChanges.forEach(DocumentChange::flowControlAck);
            unacknowledgedChanges.clear();
        }
    }

    /** Waits until the live documents whose keys start with {@code prefix} have {@code expectedBodies}. */
    void waitForBodies(String prefix, Map<String, String> expectedBodies) {
        Conditions.waitUntilAsserted(() -> assertThat(getBodies(prefix)).isEqualTo(expectedBodies));
    }

    Map<String, String> getBodies(String prefix) {
        return changesByKey.entrySet().stream()
                .filter(entry ->
                        entry.getKey().startsWith(prefix) && entry.getValue().isMutation())
                .collect(Collectors.toMap(
                        Map.Entry::getKey, entry -> new String(entry.getValue().getContent(), UTF_8)));
    }

    @Override
    public void onMutation(Mutation mutation) {
        recordChange(mutation);
    }

    @Override
    public void onDeletion(Deletion deletion) {
        recordChange(deletion);
    }

    @Override
    public void onRollback(Rollback rollback) {
        offsets.remove(rollback.getVbucket());
        changesByKey.values().removeIf(change -> change.getVbucket() == rollback.getVbucket());
        rolledBackPartitions.add(rollback.getVbucket());
        rollback.resume();
    }

    @Override
    public void onStreamEnd(StreamEnd end) {
        if (end.getReason().equals(StreamEndReason.OK)) {
            completedPartitions.add(end.getVbucket());
        }
    }

    @Override
    public void onFailure(StreamFailure failure) {
        failures.add(failure.getCause());
    }

    @Override
    public void close() {
        List<Throwable> earlierFailures = List.copyOf(failures);
        client.close();
        assertThat(earlierFailures).isEmpty();
    }

    private synchronized void recordChange(DocumentChange change) {
        StreamOffset previous = offsets.put(change.getVbucket(), change.getOffset());
        if (previous != null && previous.getSeqno() >= change.getOffset().getSeqno()) {
            failures.add(new AssertionError("sequences must rise: previous=%s, change=%s".formatted(previous, change)));
        }
        changesByKey.put(change.getCollection().id() == 0 ? change.getKey() : change.getQualifiedKey(), change);
        if (isPaused) {
            unacknowledgedChanges.add(change);
        } else {
            change.flowControlAck();
        }
    }
}
