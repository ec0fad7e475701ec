package io.twinsite.tools.migrate;

import com.couchbase.client.dcp.Client;
import com.couchbase.client.dcp.config.DcpControl;
import com.couchbase.client.dcp.highlevel.FlowControlMode;
import com.couchbase.client.dcp.highlevel.StreamOffset;
import com.couchbase.client.dcp.message.PartitionAndSeqno;
import io.netty.channel.EventLoopGroup;
import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.ClusterStatus;
import io.twinsite.protocol.http.ReplicationSummary;
import io.twinsite.tools.ToolException;
import io.twinsite.tools.api.ApiClient;
import io.twinsite.tools.api.ApiRequest;
import io.twinsite.tools.api.CollectionClient;
import io.twinsite.tools.kv.KvClient;
import io.twinsite.tools.migrate.MigrationStatus.State;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import reactor.core.publisher.Mono;

/** Follows a DCP source into one site, and judges when applications can switch. */
public final class Migration implements AutoCloseable {
    private static final int WINDOW_BYTES_PER_SOURCE_NODE = 4 << 20;
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);

    /** The client closes a connection that is silent for twice this time. */
    private static final int NOOP_INTERVAL_SECONDS = 20;

    private final MigrationSettings settings;
    private final CopiedOffsets offsets;
    private final EventLoopGroup eventLoops = KvClient.createEventLoops(1);
    private final KvClient target;
    private final ApiClient api;
    private final TargetHistory targetHistory;
    private final ChangeCopier copier;
    private final SourceAuthenticator authenticator;
    private final Client source;
    private @Nullable SourceEnd oldestEnd;

    /** Every change that the source had at this time is copied. */
    private @Nullable Long caughtUpNanos;

    /** The source's last sequences, read after {@code startNanos}. */
    private record SourceEnd(Map<Integer, Long> sequences, long startNanos) {}

    public Migration(ClusterFile cluster, MigrationSettings settings) {
        this.settings = settings;
        var checkpoint = MigrationCheckpoint.readFile(
                settings.checkpointFile(), settings.source().bucket());
        offsets = new CopiedOffsets(checkpoint);
        target = KvClient.connect(eventLoops.next(), cluster, settings.site());
        api = ApiClient.forSite(cluster, settings.site());
        targetHistory = new TargetHistory(api, checkpoint.targetCursors(), settings.checkpointFile());
        authenticator = new SourceAuthenticator(settings.source());
        source = createClient(settings.source(), authenticator);
        copier = new ChangeCopier(source, target, new CollectionClient(api), offsets, settings);
        source.listener(copier, FlowControlMode.MANUAL);
    }

    /** Connects to the source, and opens its streams in the background. */
    public void startCopying() {
        copier.checkRollbacks();
        copier.requireNoFailure();
        connectSource();
        if (!Files.exists(settings.checkpointFile())) {
            if (!settings.overwritesTarget()) {
                targetHistory.requireNoDocuments();
            }
            offsets.createCheckpoint().writeFile(settings.checkpointFile());
        }
        var startOffsets = new HashMap<Integer, StreamOffset>();
        for (int partition = 0; partition < source.numPartitions(); partition++) {
            startOffsets.put(partition, offsets.getOffset(partition));
        }
        var _ = source.resumeStreaming(startOffsets)
                .subscribe(
                        null,
                        failure -> copier.stopCopying(
                                new ToolException("cannot stream from the source: cause=" + failure)));
    }

    /** Saves the checkpoint and compares it with the source, or throws why the migration has stopped. */
    public MigrationStatus pollStatus() {
        MigrationCheckpoint earlierCheckpoint = offsets.createCheckpoint();
        SourceEnd end = fetchSourceEnd();
        Long remainingCount = end == null ? null : recordSourceEnd(end);
        MigrationCheckpoint checkpoint = offsets.createCheckpoint();
        List<String> cursors = targetHistory.tryAdvanceCursors();
        State state;
        if (end == null) {
            state = State.SOURCE_UNREACHABLE;
        } else if (cursors == null) {
            state = State.TARGET_UNREACHABLE;
        } else {
            // The source asks for the rollback only once the client has opened the stream again.
            state = earlierCheckpoint.isAheadOf(end.sequences()) ? State.SOURCE_BEHIND : judgeState();
        }
        if (state == State.SAFE_TO_SWITCH) {
            Instant quietStart = Instant.now().minus(settings.quietPeriod());
            checkpoint = checkpoint.withSwitchTimestamp(
                    offsets.recordSafeSwitch(ChronoUnit.NANOS.between(Instant.EPOCH, quietStart)));
        }
        if (cursors != null) {
            checkpoint.withTargetCursors(cursors).writeFile(settings.checkpointFile());
        }
        copier.requireNoFailure();
        return new MigrationStatus(
                state,
                copier.getCopiedCount(),
                copier.getSkippedCount(),
                remainingCount,
                caughtUpNanos == null ? null : TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - caughtUpNanos),
                offsets.getRolledBackPartitions());
    }

    @Override
    public void close() {
        copier.stopCopying(new ToolException("the migration is closed"));
        target.close();
        // After a failed login, the client waits for connections that never open.
        source.disconnect().timeout(CLOSE_TIMEOUT).onErrorComplete().block();
        api.close();
        KvClient.shutDownEventLoops(eventLoops);
    }

    private void connectSource() {
        String refusal;
        try {
            refusal = Mono.firstWithSignal(
                            authenticator.getRefusal(), source.connect().cast(String.class))
                    .block();
        } catch (RuntimeException exception) {
            throw new ToolException(
                    "cannot open the source; check its address and bucket: source=" + settings.source(), exception);
        }
        if (refusal != null) {
            throw new ToolException("%s: source=%s".formatted(refusal, settings.source()));
        }
    }

    private static Client createClient(MigrationSettings.Source source, SourceAuthenticator authenticator) {
        Path caFile = source.caFile();
        return Client.builder()
                .connectionString(source.connectionString())
                .authenticator(authenticator)
                .bucket(source.bucket())
                .collectionsAware(true)
                .xattrs(true)
                .flowControl(WINDOW_BYTES_PER_SOURCE_NODE)
                .controlParam(DcpControl.Names.SET_NOOP_INTERVAL, NOOP_INTERVAL_SECONDS)
                .controlParam(DcpControl.Names.ENABLE_NOOP, true)
                .optionalControlParam("enable_expiry_opcode", true)
                .bootstrapTimeout(CONNECT_TIMEOUT)
                .socketConnectTimeout(CONNECT_TIMEOUT.toMillis())
                .securityConfig(security -> {
                    security.enableTls(source.connectionString().startsWith("couchbases://"));
                    if (caFile != null) {
                        security.trustCertificate(caFile);
                    }
                })
                .build();
    }

    private @Nullable SourceEnd fetchSourceEnd() {
        long startNanos = System.nanoTime();
        return source.getSeqnos()
                .collectMap(PartitionAndSeqno::partition, PartitionAndSeqno::seqno)
                .map(sequences -> new SourceEnd(sequences, startNanos))
                .timeout(POLL_TIMEOUT)
                .onErrorResume(_ -> Mono.empty())
                .block();
    }

    /** Returns the number of sequences up to {@code end} that are not copied. */
    private long recordSourceEnd(SourceEnd end) {
        long remainingCount = offsets.countRemaining(end.sequences());
        SourceEnd oldEnd = remainingCount == 0 ? end : oldestEnd;
        if (oldEnd != null && offsets.countRemaining(oldEnd.sequences()) == 0) {
            caughtUpNanos = oldEnd.startNanos();
            oldestEnd = end;
        } else if (oldEnd == null || remainingCount < offsets.countRemaining(oldEnd.sequences())) {
            // The second case follows a rollback.
            oldestEnd = end;
        }
        return remainingCount;
    }

    private State judgeState() {
        if (caughtUpNanos == null) {
            return State.COPYING;
        }
        long lastWriteNanos = copier.getLastWriteNanos();
        // An earlier end says nothing about writes that the source has taken since, and that have not arrived.
        boolean isCurrent = oldestEnd != null && oldestEnd.startNanos() == caughtUpNanos;
        if (!isCurrent
                || caughtUpNanos - lastWriteNanos < settings.quietPeriod().toNanos()) {
            return State.FOLLOWING;
        }
        return hasOtherSiteReceived(lastWriteNanos) ? State.SAFE_TO_SWITCH : State.REPLICATING;
    }

    // The backlog need not be empty, because other applications may already write to the target.
    private boolean hasOtherSiteReceived(long lastWriteNanos) {
        long idleMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - lastWriteNanos);
        try {
            ReplicationSummary stream = api.fetchJson(ApiRequest.get(ApiPaths.STATUS), ClusterStatus.class)
                    .getSite(settings.site())
                    .replication();
            return stream.complete() && (stream.backlogCount() == 0 || stream.lagMillis() < idleMillis / 2);
        } catch (ToolException _) {
            return false;
        }
    }
}
