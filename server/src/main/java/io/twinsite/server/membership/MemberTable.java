package io.twinsite.server.membership;

import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import io.twinsite.protocol.config.Member;
import io.twinsite.protocol.http.MemberState;
import io.twinsite.server.peer.ClusterMembers;
import io.twinsite.shard.peer.NodeId;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/**
 * The changes to the member list since the cluster was created. Tables merge per node, the higher version winning, so all
 * nodes end with the same table whatever the order of their exchanges.
 */
record MemberTable(int formatVersion, List<Entry> entries) {
    private static final int FORMAT_VERSION = 1;
    private static final Comparator<Entry> PRECEDENCE =
            Comparator.comparingLong(Entry::version).thenComparing(Entry::toString);
    static final MemberTable EMPTY = new MemberTable(FORMAT_VERSION, List.of());

    /** After a rollback, release 0.1.1 reads {@code state} only in upper case. */
    record Entry(
            Member member,
            @JsonSerialize(using = ToStringSerializer.class) MemberState state,
            long version) {}

    MemberTable {
        if (formatVersion != FORMAT_VERSION) {
            throw new IllegalArgumentException("unknown member table format: format_version=%d, supported_version=%d"
                    .formatted(formatVersion, FORMAT_VERSION));
        }
    }

    MemberTable mergeEntries(List<Entry> otherEntries) {
        var entriesByNode = new TreeMap<NodeId, Entry>();
        Stream.concat(entries.stream(), otherEntries.stream())
                .forEach(entry -> entriesByNode.merge(
                        ClusterMembers.toNodeId(entry.member().name()), entry, BinaryOperator.maxBy(PRECEDENCE)));
        return new MemberTable(FORMAT_VERSION, List.copyOf(entriesByNode.values()));
    }
}
