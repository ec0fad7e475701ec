package io.twinsite.server.peer;

import io.twinsite.model.Site;
import io.twinsite.protocol.config.Member;
import io.twinsite.protocol.config.NodeName;
import io.twinsite.shard.peer.NodeId;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** The current nodes of both sites and their addresses, in node order. Thread-safe. */
public final class ClusterMembers {
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private volatile SortedMap<NodeId, Member> membersById = new TreeMap<>();
    private volatile SortedMap<NodeId, Member> peersById = new TreeMap<>();

    public ClusterMembers(List<Member> members) {
        replaceMembers(members, List.of());
    }

    public static NodeId toNodeId(NodeName name) {
        return new NodeId(Site.fromName(name.site()), name.number());
    }

    public List<NodeId> getNodeIds() {
        return List.copyOf(membersById.keySet());
    }

    public List<NodeId> getNodeIds(Site site) {
        return getNodeIds(List.of(site));
    }

    public List<NodeId> getNodeIds(List<Site> sites) {
        return membersById.keySet().stream()
                .filter(id -> sites.contains(id.site()))
                .toList();
    }

    public List<Member> getMembers(Site site) {
        return membersById.values().stream()
                .filter(member -> member.name().site().equals(site.getName()))
                .toList();
    }

    /** Returns the members, and the removed nodes that stay connected until they exit. */
    public List<NodeId> getPeerIds() {
        return List.copyOf(peersById.keySet());
    }

    /** Returns null unless {@code nodeId} is among {@link #getPeerIds}. */
    public @Nullable Member findPeer(NodeId nodeId) {
        return peersById.get(nodeId);
    }

    public void replaceMembers(List<Member> members, List<Member> exitingNodes) {
        SortedMap<NodeId, Member> peers = indexByNodeId(exitingNodes);
        membersById = indexByNodeId(members);
        peers.putAll(membersById);
        peersById = peers;
        listeners.forEach(Runnable::run);
    }

    private static SortedMap<NodeId, Member> indexByNodeId(List<Member> members) {
        var index = new TreeMap<NodeId, Member>();
        members.forEach(member -> index.put(toNodeId(member.name()), member));
        return index;
    }

    /** Registers a non-blocking listener that runs after each {@link #replaceMembers}. */
    public void addListener(Runnable listener) {
        listeners.add(listener);
    }
}
