package io.twinsite.server.membership;

import static java.util.Objects.requireNonNull;

import io.twinsite.protocol.config.ConfigException;
import io.twinsite.protocol.config.Member;
import io.twinsite.protocol.config.NodeConfig;
import io.twinsite.protocol.config.NodeName;
import io.twinsite.protocol.http.MemberState;
import io.twinsite.server.peer.ClusterMembers;
import io.twinsite.shard.peer.NodeId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's copy of the member list, stored in its data directory. Thread-safe. */
final class MemberRegistry {
    private static final Logger LOG = LoggerFactory.getLogger(MemberRegistry.class);
    private static final String FILE_NAME = "members.json";

    /** Loses to every operator's decision, so that a wiped node cannot undo its own removal by joining again. */
    private static final long CONFIGURED_VERSION = 0;

    private final NodeConfig config;
    private final MemberFile file;
    private volatile MemberTable table;
    private final Map<NodeName, Member> reloadedMembers = new ConcurrentHashMap<>();

    MemberRegistry(NodeConfig config) {
        this.config = config;
        file = new MemberFile(config.dataDirectory().resolve(FILE_NAME));
        MemberTable storedTable = file.readTable();
        table = storedTable.mergeEntries(
                config.getSelf().initial() ? List.of() : List.of(createConfiguredEntry(config.getSelf())));
    }

    MemberTable getTable() {
        return table;
    }

    /** Returns every present and former node. The configuration file overrides stored addresses and racks. */
    SortedMap<NodeId, MemberTable.Entry> getEntries() {
        var entries = new TreeMap<NodeId, MemberTable.Entry>();
        table.entries()
                .forEach(entry ->
                        entries.put(ClusterMembers.toNodeId(entry.member().name()), entry));
        for (Member member : config.members()) {
            NodeId node = ClusterMembers.toNodeId(member.name());
            entries.computeIfPresent(
                    node, (_, stored) -> new MemberTable.Entry(member, stored.state(), stored.version()));
            if (member.initial()) {
                entries.putIfAbsent(node, createConfiguredEntry(member));
            }
        }
        entries.replaceAll((_, entry) ->
                new MemberTable.Entry(withReloadedAddresses(entry.member()), entry.state(), entry.version()));
        return entries;
    }

    /** Adopts each changed address in {@code fileConfig} that its node already uses. Other settings need a restart. */
    void reloadAddresses(NodeConfig fileConfig, Predicate<Member> usesAddresses) {
        if (!fileConfig.clusterId().equals(config.clusterId())
                || !fileConfig.name().equals(config.name())) {
            throw new ConfigException("the configuration file is that of another node: name=%s, cluster_id=%s"
                    .formatted(fileConfig.name(), fileConfig.clusterId()));
        }
        var currentMembers = new HashMap<NodeName, Member>();
        listSeedMembers().forEach(member -> currentMembers.put(member.name(), member));
        getEntries().values().forEach(entry -> currentMembers.put(entry.member().name(), entry.member()));
        for (Member member : fileConfig.members()) {
            Member current = currentMembers.get(member.name());
            if (current != null
                    && !member.name().equals(config.name())
                    && !current.withAddressesOf(member).equals(current)
                    && usesAddresses.test(member)) {
                reloadedMembers.put(member.name(), member);
            }
        }
    }

    /** Dials a node at its {@code current} addresses if this node expects it at those that it has only {@code staged}. */
    void adoptCurrentAddresses(Member staged, Member current) {
        MemberTable.Entry entry = getEntries().get(ClusterMembers.toNodeId(staged.name()));
        if (entry != null && entry.member().withAddressesOf(staged).equals(entry.member())) {
            reloadedMembers.put(staged.name(), current);
        }
    }

    /** Dials a node at the addresses of {@code member}, which the caller has verified. */
    void adoptVerifiedAddresses(Member member) {
        reloadedMembers.put(member.name(), member);
    }

    /**
     * Returns the configured nodes that this one must dial although it knows nothing about them, because every initial node
     * may have been removed. A table with an operator's decision comes from the cluster, and names the members.
     */
    List<Member> listSeedMembers() {
        if (table.entries().stream().anyMatch(entry -> entry.version() != CONFIGURED_VERSION)) {
            return List.of();
        }
        Set<NodeId> knownNodes = getEntries().keySet();
        return config.members().stream()
                .filter(member -> !knownNodes.contains(ClusterMembers.toNodeId(member.name())))
                .map(this::withReloadedAddresses)
                .toList();
    }

    /** Returns the entries of this node's site, by node number. */
    SortedMap<Integer, MemberTable.Entry> getSiteEntries() {
        var entries = new TreeMap<Integer, MemberTable.Entry>();
        getEntries().forEach((node, entry) -> {
            if (node.site().getName().equals(config.name().site())) {
                entries.put(node.number(), entry);
            }
        });
        return entries;
    }

    synchronized void setState(int nodeNumber, MemberState state, long wallMillis) {
        MemberTable.Entry entry = requireNonNull(getSiteEntries().get(nodeNumber));
        mergeEntries(List.of(new MemberTable.Entry(entry.member(), state, Math.max(entry.version() + 1, wallMillis))));
    }

    /** Makes this node leave again if it has been removed, so that its peers connect to it. */
    synchronized void reopenOwnRemoval() {
        MemberTable.Entry entry =
                requireNonNull(getSiteEntries().get(config.name().number()));
        if (entry.state() == MemberState.REMOVED) {
            mergeEntries(List.of(new MemberTable.Entry(entry.member(), MemberState.LEAVING, entry.version() + 1)));
        }
    }

    synchronized void mergeEntries(List<MemberTable.Entry> entries) {
        MemberTable merged = table.mergeEntries(entries);
        if (!merged.equals(table)) {
            file.writeTable(merged);
            merged.entries().stream()
                    .filter(entry -> !table.entries().contains(entry))
                    .forEach(entry -> LOG.info(
                            "member changed: name={}, state={}", entry.member().name(), entry.state()));
            table = merged;
        }
    }

    private Member withReloadedAddresses(Member member) {
        return member.withAddressesOf(reloadedMembers.getOrDefault(member.name(), member));
    }

    private static MemberTable.Entry createConfiguredEntry(Member member) {
        return new MemberTable.Entry(member, MemberState.ACTIVE, CONFIGURED_VERSION);
    }
}
