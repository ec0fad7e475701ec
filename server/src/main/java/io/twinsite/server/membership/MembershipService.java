package io.twinsite.server.membership;

import static java.util.Objects.requireNonNull;

import io.twinsite.protocol.config.Member;
import io.twinsite.protocol.config.NodeConfig;
import io.twinsite.protocol.http.MemberState;
import io.twinsite.raft.Membership;
import io.twinsite.server.gateway.Blocking;
import io.twinsite.server.gateway.Deadline;
import io.twinsite.server.gateway.NodePoll;
import io.twinsite.server.http.Route;
import io.twinsite.server.node.NodeServices;
import io.twinsite.server.task.ConfigReload;
import io.twinsite.server.task.PeriodicTask;
import io.twinsite.shard.handover.ExitCondition;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.shard.placement.PlacementCoordinator;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies the member list to the running node, and runs the member exchange and the placement coordinator. */
public final class MembershipService {
    private static final Logger LOG = LoggerFactory.getLogger(MembershipService.class);

    /** Lets a removed node pass the news on, and lets one that boots learn that it was added again. */
    private static final Duration REMOVED_EXIT_DELAY = Duration.ofSeconds(10);

    private static final Duration LEAVING_POLL_INTERVAL = Duration.ofSeconds(1);
    private static final Duration EXIT_POLL_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration RELOAD_INTERVAL = Duration.ofSeconds(1);

    private final NodeServices services;
    private final MemberRegistry registry;
    private final MemberExchange exchange;
    private final ReplicaControl control;
    private final SalvageNodes salvageNodes;
    private final PlacementService placement;
    private final LeadershipDrain drain;
    private final NodePoll<Boolean> exitPoll;
    private final AddressProbe addressProbe;
    private final ReplicaReportCollector replicaReports;
    private final ExitingNodes exitingNodes;
    private SortedMap<NodeId, MemberTable.Entry> appliedEntries = Collections.emptySortedMap();
    private List<Member> appliedSeeds = List.of();
    private List<Member> appliedExitingNodes = List.of();
    private @Nullable Deadline leavingPollDeadline;
    private @Nullable Deadline exitDeadline;

    public MembershipService(NodeServices services, List<Membership> initialMemberships) {
        this.services = services;
        registry = new MemberRegistry(services.config());
        exchange = new MemberExchange(services, registry);
        control = new ReplicaControl(services);
        salvageNodes = new SalvageNodes(services, registry, control);
        placement = new PlacementService(services, registry, control, salvageNodes);
        drain = new LeadershipDrain(services.shards(), services.leaders());
        exitPoll = NodePoll.register(
                services, "membership.is_exiting", Boolean.class, EXIT_POLL_TIMEOUT, drain::isExiting);
        addressProbe = new AddressProbe(services, registry);
        replicaReports = new ReplicaReportCollector(services, registry, exchange, control, initialMemberships);
        exitingNodes = new ExitingNodes(
                node -> !node.equals(services.self()) && services.rpc().isConnected(node),
                REMOVED_EXIT_DELAY.plus(ExitCondition.MAX_EXIT_DELAY));
    }

    /** Lets this site's empty partitions start without the other site's member table, on an operator's word. */
    public void trustLocalMemberTable() {
        replicaReports.trustLocalMemberTable();
    }

    public @Nullable MemberState findMemberState(NodeId node) {
        MemberTable.Entry entry = registry.getEntries().get(node);
        return entry == null ? null : entry.state();
    }

    /** {@code impairedNodes} returns the nodes of this site that cannot sync, or may hold damaged data. */
    public List<Route> getRoutes(Supplier<Set<Integer>> impairedNodes) {
        return Stream.concat(
                        new MemberRoutes(
                                        services,
                                        registry,
                                        exchange,
                                        control,
                                        placement,
                                        () -> addExitingNodes(impairedNodes.get()))
                                .getRoutes().stream(),
                        new RecoveryRoutes(services, registry, control).getRoutes().stream())
                .toList();
    }

    /** The shards must be open. {@code onRemoved} must end the process. */
    public void startService(Path configFile, Runnable onRemoved) {
        applyTable();
        startLoop("member-exchange", () -> {
            applyTable();
            // The other nodes send no table to a node that they have removed.
            if (leavingPollDeadline != null && leavingPollDeadline.hasExpired()) {
                leavingPollDeadline = Deadline.fromNow(LEAVING_POLL_INTERVAL);
                exchange.repeatSiteExchanges();
            }
            exchange.startExchanges();
            if (exitDeadline != null && exitDeadline.hasExpired()) {
                if (salvageNodes.reopenRemovalIfNeeded()) {
                    LOG.warn("this node was removed, and rejoins until its replicas and salvage files are handed over");
                } else {
                    LOG.warn("stopping, because this node was removed; `twinsite cluster add-node` admits it again");
                    onRemoved.run();
                }
            }
        });
        startLoop(
                "addresses",
                RELOAD_INTERVAL,
                new ConfigReload("addresses", () -> reloadAddresses(NodeConfig.read(configFile))));
        replicaReports.attachToShards();
        startLoop("replica-reports", replicaReports::collectIfRequested);
        startLoop(
                "map-epochs",
                new MapEpochStore(services.leaders(), services.config().dataDirectory())::storeChangedEpochs);
        startLoop("salvage-notices", LEAVING_POLL_INTERVAL, salvageNodes::announceFiles);
        startLoop("salvage-losses", LEAVING_POLL_INTERVAL, salvageNodes::transferLossReports);
        startLoop("salvage-queries", LEAVING_POLL_INTERVAL, salvageNodes::queryNodes);
        startLoop("salvage-nodes", salvageNodes::storeNodes);
        startLoop("placement", placement::executePlanIfDue);
    }

    /** Hands over the leaderships, and blocks until the accepted requests are answered. */
    public void drainBeforeExit(BooleanSupplier hasOpenRequests) {
        drain.drainBeforeExit(hasOpenRequests);
    }

    /** A node that has got SIGTERM still votes while it answers its last requests, for up to a minute. */
    private Set<Integer> addExitingNodes(Set<Integer> impairedNodes) {
        var nodes = new HashSet<>(impairedNodes);
        exitPoll.collectReports(services.members().getNodeIds(services.self().site()))
                .forEach((node, isExiting) -> {
                    if (isExiting) {
                        nodes.add(node.number());
                    }
                });
        return nodes;
    }

    private void reloadAddresses(NodeConfig fileConfig) {
        registry.reloadAddresses(fileConfig, addressProbe::usesAddresses);
        addressProbe.announceIfStaged(fileConfig.getSelf());
    }

    private void applyTable() {
        SortedMap<NodeId, MemberTable.Entry> entries = registry.getEntries();
        List<Member> seeds = exchange.hasMergedTableOfInitialNode() ? List.of() : registry.listSeedMembers();
        List<Member> exitingMembers = exitingNodes.listNodes(entries);
        if (entries.equals(appliedEntries)
                && seeds.equals(appliedSeeds)
                && exitingMembers.equals(appliedExitingNodes)) {
            return;
        }
        boolean hasMovedLocalNode = appliedEntries.entrySet().stream()
                .anyMatch(applied -> applied.getKey().site() == services.self().site()
                        && !applied.getValue()
                                .member()
                                .equals(requireNonNull(entries.get(applied.getKey()))
                                        .member()));
        appliedEntries = entries;
        appliedSeeds = seeds;
        appliedExitingNodes = exitingMembers;
        services.members()
                .replaceMembers(
                        Stream.concat(
                                        seeds.stream(),
                                        entries.values().stream()
                                                .filter(entry -> entry.state() != MemberState.REMOVED)
                                                .map(MemberTable.Entry::member))
                                .toList(),
                        exitingMembers);
        services.leaders().recordKnownNodeCount(entries.size());
        if (hasMovedLocalNode) {
            services.leaders().requestEpoch();
        }
        MemberState state = requireNonNull(entries.get(services.self())).state();
        drain.applyState(state);
        leavingPollDeadline = state == MemberState.LEAVING ? Deadline.fromNow(LEAVING_POLL_INTERVAL) : null;
        exitDeadline = state == MemberState.REMOVED ? Deadline.fromNow(REMOVED_EXIT_DELAY) : null;
    }

    private static void startLoop(String name, Runnable step) {
        startLoop(name, PlacementCoordinator.POLL_INTERVAL, step);
    }

    private static void startLoop(String name, Duration interval, Runnable step) {
        var task = new PeriodicTask(step);
        Thread.ofPlatform().name(name).daemon().start(() -> {
            while (true) {
                task.run();
                Blocking.sleepFor(interval);
            }
        });
    }
}
