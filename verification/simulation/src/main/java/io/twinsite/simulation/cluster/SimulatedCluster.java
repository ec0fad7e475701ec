package io.twinsite.simulation.cluster;

import static java.util.Objects.requireNonNull;

import io.twinsite.model.Key;
import io.twinsite.model.ShardId;
import io.twinsite.model.Site;
import io.twinsite.partition.Partition;
import io.twinsite.raft.Membership;
import io.twinsite.recovery.ReplicaRecovery;
import io.twinsite.shard.Shard;
import io.twinsite.shard.peer.FrameKind;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.shard.placement.InitialPlacement;
import io.twinsite.shard.placement.PlacementOrder;
import io.twinsite.shard.placement.ReplicaReport;
import io.twinsite.shard.placement.SiteReplicas;
import io.twinsite.storage.ScanOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.WeakHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Both sites' machines and the network between them. */
public final class SimulatedCluster {
    private static final Duration REDIAL_INTERVAL = Duration.ofMillis(500);

    private final Scheduler scheduler;
    private final AllocationMeter allocationMeter = new AllocationMeter();
    private final ClusterSettings settings;
    private final SimulatedNetwork network;
    private final List<SimulatedNode> nodes = new ArrayList<>();
    private final List<GroupId> groups = new ArrayList<>();
    private final List<Membership> initialMemberships;
    // Weak keys release the engines of ended processes. The map is never iterated, so runs stay deterministic.
    private final WeakHashMap<Partition, Long> observedIndexes = new WeakHashMap<>();
    private Consumer<Replica> applyListener = _ -> {};
    private BiPredicate<NodeId, FrameKind> isFrameDropped = (_, _) -> false;
    private int cpuSlowdownFactor;
    private boolean hasCoordinators;
    private boolean hasSalvageForwarders;
    private Duration replacementDelay = Duration.ZERO;

    public SimulatedCluster(Scheduler scheduler, ClusterSettings settings) {
        this.scheduler = scheduler;
        this.settings = settings;
        this.network = new SimulatedNetwork(scheduler, Site.values().length * settings.nodesPerSite());
        var racksByNode = new TreeMap<Integer, String>();
        IntStream.rangeClosed(1, settings.nodesPerSite()).forEach(number -> racksByNode.put(number, "rack-" + number));
        initialMemberships = InitialPlacement.computeMemberships(
                racksByNode, settings.partitionCount(), settings.placement().initialLayout());
        for (var site : Site.values()) {
            racksByNode
                    .keySet()
                    .forEach(number -> nodes.add(new SimulatedNode(this, new NodeId(site, number), nodes.size())));
            IntStream.range(0, settings.partitionCount())
                    .forEach(partition -> groups.add(new GroupId(site, partition)));
        }
    }

    public Scheduler getScheduler() {
        return scheduler;
    }

    public ClusterSettings getSettings() {
        return settings;
    }

    public SimulatedNetwork getNetwork() {
        return network;
    }

    public List<GroupId> getGroups() {
        return groups;
    }

    public GroupId getGroup(Site site, Key key) {
        return new GroupId(site, key.getPartition(settings.partitionCount()));
    }

    public List<SimulatedNode> getNodes() {
        return nodes;
    }

    public List<SimulatedNode> getNodes(Site site) {
        int firstIndex = getNode(new NodeId(site, 1)).getIndex();
        return nodes.subList(firstIndex, firstIndex + settings.nodesPerSite());
    }

    public SimulatedNode getNode(NodeId id) {
        return nodes.get((id.site().getId() - 1) * settings.nodesPerSite() + id.number() - 1);
    }

    /** Returns the group's replicas in running processes, paused ones included. */
    public List<Replica> listReplicas(GroupId group) {
        var replicas = new ArrayList<Replica>();
        for (var node : getNodes(group.site())) {
            var process = node.getProcess();
            var partition =
                    process == null ? null : process.getShard(group.partition()).findPartition(group.partition());
            if (process != null && partition != null) {
                replicas.add(new Replica(group, node, process, partition));
            }
        }
        return replicas;
    }

    /** Returns, of the unpaused replicas that consider themselves leader, the one that has applied the most. */
    public Optional<Replica> findLeader(GroupId group) {
        return listReplicas(group).stream()
                .filter(replica ->
                        replica.partition().isLeader() && !replica.process().isPaused())
                .max(Comparator.comparingLong(replica -> replica.partition().getAppliedIndex()));
    }

    /** Returns whether no running replica of {@code group} can read the metadata of {@code key}. */
    public boolean isMetadataLost(GroupId group, Key key) {
        return listReplicas(group).stream()
                .map(replica -> ReplicaRecovery.of(replica.partition())
                        .getRecords()
                        .readMetadataCopy(ScanOrder.getPosition(key)))
                .noneMatch(copy -> copy.metadataByKey().containsKey(key));
    }

    /** Returns the reports of the nodes of {@code site} that are running and not paused. */
    public SiteReplicas collectReplicas(Site site) {
        var reportsByNode = new TreeMap<Integer, ReplicaReport>();
        for (SimulatedNode node : getNodes(site)) {
            NodeProcess process = node.getProcess();
            if (process != null && !process.isPaused()) {
                reportsByNode.put(node.getId().number(), process.createReport());
            }
        }
        return SiteReplicas.fromReports(settings.partitionCount(), reportsByNode);
    }

    /** Sets the listener that runs after every step in which a replica's applied index changed. */
    public void setApplyListener(Consumer<Replica> applyListener) {
        this.applyListener = applyListener;
    }

    /** Executes {@code order} on its node, which must be running. */
    public void executeOrder(Site site, PlacementOrder order) {
        requireNonNull(getNode(new NodeId(site, order.node())).getProcess()).executeOrder(order);
    }

    /** Gives every process that starts from now on a placement coordinator. */
    public void enableCoordinators(Duration replacementDelay) {
        this.replacementDelay = replacementDelay;
        hasCoordinators = true;
    }

    /** Makes every process that starts from now on reinsert its salvaged writes and conflict records. */
    public void enableSalvageForwarders() {
        hasSalvageForwarders = true;
    }

    boolean hasSalvageForwarders() {
        return hasSalvageForwarders;
    }

    Duration getReplacementDelay() {
        return replacementDelay;
    }

    boolean hasCoordinators() {
        return hasCoordinators;
    }

    /** Makes the shards of later boots this many times slower than a server's. By default, work takes no time. */
    public void setCpuSlowdownFactor(int cpuSlowdownFactor) {
        this.cpuSlowdownFactor = cpuSlowdownFactor;
    }

    public AllocationMeter getAllocationMeter() {
        return allocationMeter;
    }

    int getCpuSlowdownFactor() {
        return cpuSlowdownFactor;
    }

    public List<Membership> getInitialMemberships() {
        return initialMemberships;
    }

    void observeShard(SimulatedNode node, NodeProcess process, Shard shard) {
        for (int index = shard.getIndex(); index < settings.partitionCount(); index += process.getShardCount()) {
            var partition = shard.findPartition(index);
            if (partition != null && observedIndexes.getOrDefault(partition, 0L) != partition.getAppliedIndex()) {
                observedIndexes.put(partition, partition.getAppliedIndex());
                var replica = new Replica(new GroupId(node.getId().site(), index), node, process, partition);
                if (!node.hasJoinedGroup(index) && !replica.getRaftStatus().isRecovering()) {
                    node.recordJoinedGroup(index);
                }
                applyListener.accept(replica);
            }
        }
    }

    // A delayed frame reaches whichever process runs when it arrives, also a later boot.
    /** Drops the frames whose target and kind pass {@code isDropped}. */
    public void setFrameFilter(BiPredicate<NodeId, FrameKind> isDropped) {
        isFrameDropped = isDropped;
    }

    void sendFrame(
            SimulatedNode sender, ShardId senderShard, NodeId target, int shardIndex, FrameKind kind, byte[] frame) {
        if (isFrameDropped.test(target, kind)) {
            return;
        }
        scheduler.traceOutput(Arrays.hashCode(frame));
        network.addTransmissionDelay(sender, getNode(target), frame.length);
        sendToProcess(sender, getNode(target), process -> {
            if (shardIndex >= process.getShardCount()) {
                return;
            }
            Consumer<Shard> input = shard -> deliverFrame(shard, sender.getId(), senderShard, kind, frame);
            if (target.site() == sender.getId().site()) {
                process.queueInput(shardIndex, frame.length, input);
            } else {
                process.queueNewWork(shardIndex, frame.length, input);
            }
        });
    }

    /** Sends {@code notification} through the network to every shard of every other node. */
    public void notifyPeers(SimulatedNode sender, Consumer<Shard> notification) {
        for (var peer : nodes) {
            if (peer != sender) {
                sendToProcess(sender, peer, process -> process.deliverToAllShards(notification));
            }
        }
    }

    void connectPeers(SimulatedNode node) {
        for (var peer : nodes) {
            if (peer != node) {
                sendGreeting(node, peer);
                sendGreeting(peer, node);
            }
        }
    }

    /** Repeats a lost greeting, as the server dials again until a connection's handshake succeeds. */
    private void sendGreeting(SimulatedNode sender, SimulatedNode receiver) {
        NodeProcess senderProcess = sender.getProcess();
        NodeProcess receiverProcess = receiver.getProcess();
        if (senderProcess == null || receiverProcess == null) {
            return;
        }
        var hasArrived = new AtomicBoolean();
        network.sendFrame(sender, receiver, () -> {
            hasArrived.set(true);
            if (!senderProcess.isClosed()) {
                receiverProcess.deliverToAllShards(
                        shard -> shard.onPeerConnected(sender.getId(), senderProcess.getShardCount()));
            }
        });
        scheduler.scheduleAfter(REDIAL_INTERVAL.toNanos(), () -> {
            if (!hasArrived.get() && !senderProcess.isClosed() && !receiverProcess.isClosed()) {
                sendGreeting(sender, receiver);
            }
        });
    }

    void sendToProcess(SimulatedNode sender, SimulatedNode receiver, Consumer<NodeProcess> onArrival) {
        network.sendFrame(sender, receiver, () -> {
            var process = receiver.getProcess();
            if (process != null) {
                onArrival.accept(process);
            }
        });
    }

    // As in the server, the buffer is longer than the frame, and is overwritten afterwards.
    private void deliverFrame(Shard shard, NodeId sender, ShardId senderShard, FrameKind kind, byte[] frame) {
        allocationMeter.pauseCounting();
        byte[] buffer = Arrays.copyOf(frame, frame.length + 1);
        allocationMeter.resumeCounting();
        shard.receiveFrame(sender, senderShard, kind, buffer, frame.length);
        Arrays.fill(buffer, (byte) -1);
    }
}
