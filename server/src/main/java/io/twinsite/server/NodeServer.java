package io.twinsite.server;

import io.netty.channel.EventLoop;
import io.twinsite.partition.compression.CompressionSettings;
import io.twinsite.partition.compression.DictionaryRegistry;
import io.twinsite.protocol.config.Address;
import io.twinsite.protocol.config.Credentials;
import io.twinsite.protocol.config.Member;
import io.twinsite.protocol.config.NodeConfig;
import io.twinsite.raft.Membership;
import io.twinsite.server.api.HttpApi;
import io.twinsite.server.buffer.NodeMemory;
import io.twinsite.server.collection.CollectionCatalog;
import io.twinsite.server.gateway.Gateways;
import io.twinsite.server.gateway.SalvageForwarder;
import io.twinsite.server.health.HealthService;
import io.twinsite.server.http.OpenRequests;
import io.twinsite.server.kv.KvChannelInitializer;
import io.twinsite.server.membership.MembershipService;
import io.twinsite.server.node.HealthState;
import io.twinsite.server.node.NodeServices;
import io.twinsite.server.node.NodeStorage;
import io.twinsite.server.node.SystemClock;
import io.twinsite.server.peer.ClusterMembers;
import io.twinsite.server.peer.ClusterRpc;
import io.twinsite.server.peer.PeerAcceptor;
import io.twinsite.server.peer.PeerChannel;
import io.twinsite.server.peer.PeerIdentity;
import io.twinsite.server.peer.Sockets;
import io.twinsite.server.scheduling.SchedulingPolicy;
import io.twinsite.server.security.Authenticator;
import io.twinsite.server.security.CredentialsWatcher;
import io.twinsite.server.shard.ShardGroup;
import io.twinsite.server.shard.ShardRunner;
import io.twinsite.server.task.PeriodicTask;
import io.twinsite.server.upgrade.VersionNegotiator;
import io.twinsite.shard.Shard;
import io.twinsite.shard.ShardEnvironment;
import io.twinsite.shard.ShardSettings;
import io.twinsite.shard.peer.ShardTransport;
import io.twinsite.shard.routing.LeaderDirectory;
import io.twinsite.shard.space.DiskMonitor;
import io.twinsite.shard.space.SpaceLevel;
import io.twinsite.storage.EngineOptions;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Assembles and starts a node.
 *
 * <p>Before it exits, a node only hands over its leaderships and answers its clients. Everything that it acknowledged is in the write-ahead log, so every exit is treated as
 * a crash, and every start as a recovery.
 */
final class NodeServer {
    private static final Logger LOG = LoggerFactory.getLogger(NodeServer.class);
    private static final int THREAD_SCAN_INTERVAL_SECONDS = 5;

    private final NodeConfig config;
    private final ShardSettings shardSettings;
    private final SystemClock clock;
    private final EventLoop controlLoop = Sockets.createEventLoop("control");
    private final DictionaryRegistry dictionaries = new DictionaryRegistry(
            CompressionSettings.DEFAULTS,
            task -> Thread.ofPlatform().name("dictionary-trainer").daemon().start(task));
    private final HealthState health = new HealthState();
    private final AtomicLong backlogBytes = new AtomicLong();
    private final ListeningPort peerPort;
    private final ListeningPort kvPort;
    private final ListeningPort httpPort;
    private final NodeStorage storage;
    private final LeaderDirectory leaders;
    private final List<ShardRunner> runners = new ArrayList<>();
    private final NodeServices services;

    NodeServer(NodeConfig fileConfig) {
        var credentials = Credentials.read(fileConfig.credentialsFile());
        var members = new ClusterMembers(fileConfig.members());
        Member self = fileConfig.getSelf();
        peerPort = bindPort("peer_port", fileConfig.listenHost(), self.peerPort());
        kvPort = bindPort("kv_port", fileConfig.listenHost(), self.kvPort());
        httpPort = bindPort("http_port", fileConfig.listenHost(), self.httpPort());
        // The ports are bound, so the previous process has stopped.
        clock = new SystemClock(self.host());
        storage = NodeStorage.open(fileConfig, credentials);
        config = storage.getConfig();
        LOG.info("opened the data directory: shard_count={}", config.shardCount());
        var memory = new NodeMemory(
                Runtime.getRuntime().maxMemory(),
                config.shardCount(),
                EngineOptions.createDefault(config.partitionCount(), config.shardCount())
                        .flushBytes(),
                storage.getEngine()::getUnflushedBytes);
        shardSettings =
                ShardSettingsFactory.createSettings(config, storage.getTotalDiskBytes(), memory.getShardBytes());
        var identity = PeerIdentity.fromConfig(config, credentials, storage.getClusterVersion());
        leaders = new LeaderDirectory(identity.self().site(), config.partitionCount());
        while (runners.size() < config.shardCount()) {
            int index = runners.size();
            runners.add(new ShardRunner(
                    index,
                    config.shardCount(),
                    identity,
                    members,
                    (transport, executor) -> createShard(index, transport, executor),
                    this::haltNode));
        }
        services = new NodeServices(
                config,
                identity.self(),
                clock,
                new Authenticator(credentials),
                members,
                leaders,
                new ClusterRpc(controlLoop, identity, members),
                storage,
                health,
                memory,
                new ShardGroup(runners, config.partitionCount()));
        services.rpc().registerPools(memory.getPorts());
    }

    void startNode(Path configFile) {
        List<Membership> initialMemberships = ShardSettingsFactory.computeInitialMemberships(config);
        var membership = new MembershipService(services, initialMemberships);
        startShards(initialMemberships);
        membership.startService(configFile, () -> System.exit(0));
        List<EventLoop> shardLoops =
                runners.stream().map(ShardRunner::getEventLoop).toList();
        var gateways = Gateways.createGateways(services);
        var catalog = new CollectionCatalog(services, gateways);
        var kvInitializer = new KvChannelInitializer(services, gateways, catalog, shardLoops);
        services.shards()
                .updateAllShards(shard -> shard.setUnsentResponseCheck(kvInitializer::hasUnsentResponses))
                .join();
        kvPort.acceptConnections(shardLoops, kvInitializer);
        var httpInitializer = HttpApi.createChannelInitializer(services, gateways, catalog, membership);
        httpPort.acceptConnections(List.of(Sockets.createEventLoop("http")), httpInitializer);
        Runtime.getRuntime()
                .addShutdownHook(new Thread(
                        () -> stopNode(membership, httpInitializer.getOpenRequests(), kvInitializer), "shutdown"));
        new CredentialsWatcher(config.credentialsFile(), services.authenticator()).startPolling();
        new SalvageForwarder(services, gateways).startForwarding();
        catalog.startPolling();
        new VersionNegotiator(services).startNegotiation();
        var peerChannels = new ArrayList<PeerChannel>();
        peerChannels.add(services.rpc().getPeerChannel());
        runners.forEach(runner -> peerChannels.add(runner.getPeerChannel()));
        peerPort.acceptConnections(List.of(controlLoop), new PeerAcceptor(peerChannels));
        peerChannels.forEach(PeerChannel::startDialing);
        var _ = controlLoop.scheduleWithFixedDelay(
                new PeriodicTask(new SchedulingPolicy(
                        config.shardCount(), config.tuning().pinShards())::applyToAllThreads),
                0,
                THREAD_SCAN_INTERVAL_SECONDS,
                TimeUnit.SECONDS);
    }

    private void stopNode(MembershipService membership, OpenRequests httpRequests, KvChannelInitializer kvInitializer) {
        httpPort.close();
        httpRequests.disableKeepAlive();
        membership.drainBeforeExit(() -> httpRequests.hasOpenRequests() || kvInitializer.hasUnsentResponses());
    }

    private void startShards(List<Membership> initialMemberships) {
        services.shards()
                .updateAllShards(shard -> shard.openReplicas(initialMemberships))
                .join();
        services.members().addListener(this::publishMembers);
        publishMembers();
        publishDiskState();
        var _ = Executors.newSingleThreadScheduledExecutor(
                        Thread.ofPlatform().name("disk-monitor").daemon().factory())
                .scheduleWithFixedDelay(
                        this::publishDiskState, 0, DiskMonitor.POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
        new HealthService(health).startChecks(services, controlLoop, this::haltNode);
        storage.getWal().setCommitDelay(services.shards()::findSyncDelayNanos);
        storage.getWal().startWriter(index -> runners.get(index).notifyWalSynced(), this::haltNode);
        runners.forEach(ShardRunner::startTicking);
    }

    private ListeningPort bindPort(String configKey, String host, int port) {
        return new ListeningPort(configKey, new Address(host, port), controlLoop);
    }

    private Shard createShard(int shardIndex, ShardTransport transport, Executor executor) {
        var random = new SplittableRandom(new SecureRandom().nextLong());
        return new Shard(
                shardIndex,
                shardSettings,
                new ShardEnvironment(
                        clock,
                        random,
                        executor,
                        storage.getWal().getLog(),
                        storage.getEngine(),
                        storage.getSalvage(),
                        dictionaries,
                        transport,
                        leaders,
                        health.getHealth(),
                        backlogBytes,
                        storage.getClusterVersion()));
    }

    private void publishMembers() {
        var _ = services.shards()
                .updateAllShards(shard -> shard.setMembers(services.members().getPeerIds()));
    }

    private void publishDiskState() {
        try {
            SpaceLevel previousLevel = storage.getDiskMonitor().getLevel();
            SpaceLevel level =
                    storage.getDiskMonitor().pollLevel(storage.getWal().getLog(), storage.getEngine());
            if (level != previousLevel) {
                LOG.warn("disk space changed: level={}, free_bytes={}", level, storage.getFreeDiskBytes());
            }
            long engineBytes = storage.getDiskMonitor().getEngineBytes();
            long headroomBytes = storage.getDiskMonitor().getHeadroomBytes();
            var _ = services.shards().updateAllShards(shard -> shard.setDiskState(level, engineBytes, headroomBytes));
        } catch (RuntimeException failure) {
            haltNode(failure);
        }
    }

    private void haltNode(Throwable failure) {
        try {
            LOG.error("stopping after a fatal error", failure);

        } finally {
            Runtime.getRuntime().halt(ServerMain.EXIT_FAILURE);
        }
    }
}
