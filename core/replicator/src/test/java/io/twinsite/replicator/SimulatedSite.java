package io.twinsite.replicator;

import io.twinsite.model.Content;
import io.twinsite.model.Key;
import io.twinsite.model.Mutation;
import io.twinsite.model.NodeClock;
import io.twinsite.model.Site;
import io.twinsite.replicator.api.ReplicatorStatus;
import io.twinsite.scheduler.MemoryBudget;
import io.twinsite.scheduler.ShardScheduler;
import io.twinsite.scheduler.WorkClass;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The replicators and stores of one site. A partition's store stands for all of its replicas. */
final class SimulatedSite implements NodeClock {
    private static final long EPOCH_NANOS = 1_800_000_000_000_000_000L;

    final List<SlowStore> stores = new ArrayList<>();
    final List<Replicator> replicators = new ArrayList<>();
    final SimulatedPath outgoingPath;
    long clockOffsetNanos;

    private final SimulatedSites sites;
    private final Site site;
    private final int[] leaders;
    private final Map<Integer, MemoryBudget> memoryByNode = new HashMap<>();
    private final List<ShardScheduler> schedulers = new ArrayList<>();

    SimulatedSite(SimulatedSites sites, Site site, int nodeCount, int partitionCount) {
        this.sites = sites;
        this.site = site;
        this.outgoingPath = new SimulatedPath(sites.random);
        this.leaders = new int[partitionCount];
        for (int node = 1; node <= nodeCount; node++) {
            schedulers.add(new ShardScheduler(this::getMonotonicNanos));
            replicators.add(createReplicator(node));
        }
        for (int partition = 0; partition < partitionCount; partition++) {
            stores.add(new SlowStore(site, this));
            leaders[partition] = 1;
            moveLeader(partition, 1 + sites.random.nextInt(nodeCount));
        }
    }

    @Override
    public long getWallNanos() {
        return EPOCH_NANOS + sites.nowNanos + clockOffsetNanos;
    }

    @Override
    public long getMonotonicNanos() {
        return sites.nowNanos;
    }

    SlowStore getStore(Key key) {
        return stores.get(key.getPartition(stores.size()));
    }

    Mutation writeDocument(Key key, Content content) {
        return getStore(key).writeDocument(key, content);
    }

    Content readContent(Key key) {
        SlowStore.Stored stored = getStore(key).documents.get(key);
        return stored == null ? null : stored.content();
    }

    /** Returns the status of the first node. */
    ReplicatorStatus getStatus() {
        return replicators.getFirst().getStatus();
    }

    /** Returns the size of the fragments whose messages the first node has not delivered. */
    long getFragmentBytes() {
        return memoryByNode.get(1).listDescendants().stream()
                .filter(budget -> budget.getPath().equals("stream/fragments"))
                .findFirst()
                .orElseThrow()
                .getUsedBytes();
    }

    void moveLeader(int partition, int node) {
        replicators.get(leaders[partition] - 1).stopPartition(partition);
        leaders[partition] = node;
        replicators.get(node - 1).startPartition(partition, stores.get(partition), stores.get(partition));
    }

    void restartNode(int node) {
        replicators.set(node - 1, createReplicator(node)).close();
        for (int partition = 0; partition < leaders.length; partition++) {
            if (leaders[partition] == node) {
                moveLeader(partition, node);
            }
        }
    }

    void commitAndTick() {
        commitChanges();
        replicators.forEach(Replicator::tick);
    }

    void commitChanges() {
        for (int partition = 0; partition < leaders.length; partition++) {
            if (stores.get(partition).commitChanges()) {
                schedulers
                        .get(leaders[partition] - 1)
                        .getQueue(WorkClass.CLIENT)
                        .runWork(() -> {});
                replicators.get(leaders[partition] - 1).onMutationsCommitted(partition);
            }
        }
    }

    void endTurn() {
        replicators.forEach(Replicator::flush);
        schedulers.forEach(ShardScheduler::runTasks);
    }

    private Replicator createReplicator(int node) {
        var memory = MemoryBudget.createRoot("stream", 256 << 20);
        memoryByNode.put(node, memory);
        return new Replicator(
                site,
                leaders.length,
                sites.settings,
                this,
                schedulers.get(node - 1),
                memory,
                sites.random,
                (remoteNode, buffer, length) -> {
                    byte[] frame = Arrays.copyOf(buffer, length);
                    outgoingPath.sendFrame(length, sites.nowNanos, () -> deliverFrame(node, remoteNode, frame));
                },
                partition -> getPeer().leaders[partition]);
    }

    private void deliverFrame(int node, int remoteNode, byte[] frame) {
        getPeer().replicators.get(remoteNode - 1).receive(node, frame, 0, frame.length);
    }

    private SimulatedSite getPeer() {
        return site == Site.EAST ? sites.west : sites.east;
    }
}
