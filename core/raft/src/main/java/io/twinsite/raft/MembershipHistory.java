package io.twinsite.raft;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The memberships that can still decide an election, as far as one replica knows.
 *
 * @param committed the newest record known to be committed; its position may be ahead of the local log
 * @param pending the later membership entries of the local log, oldest first
 */
record MembershipHistory(MembershipRecord committed, List<MembershipRecord> pending) {
    static final MembershipHistory UNKNOWN =
            new MembershipHistory(new MembershipRecord(LogPosition.ZERO, Membership.UNKNOWN), List.of());

    boolean isKnown() {
        return !committed.membership().voters().isEmpty();
    }

    /** Returns whether no entry is known to be committed. */
    boolean isInitial() {
        return committed.position().equals(LogPosition.ZERO);
    }

    Membership getLatest() {
        return (pending.isEmpty() ? committed : pending.getLast()).membership();
    }

    boolean hasMember(int nodeId) {
        return committed.membership().isMember(nodeId) || getAllMembers().contains(nodeId);
    }

    /**
     * Returns whether three voters are the only replicas that can have campaigned, as the leader of {@code term} knows.
     * A learner can hold a promotion that the leader lacks, unless that leader added it.
     */
    boolean hasOnlyThreeCandidates(long term) {
        Membership membership = committed.membership();
        return membership.voters().size() == 3
                && membership.learners().isEmpty()
                && pending.stream()
                        .allMatch(record -> record.position().term() == term
                                && record.membership().voters().equals(membership.voters()));
    }

    SortedSet<Integer> getAllMembers() {
        var members = new TreeSet<>(committed.membership().getMembers());
        pending.forEach(record -> members.addAll(record.membership().getMembers()));
        return members;
    }

    /** Adds those of {@code records} that are new, and that the committed record does not supersede. */
    MembershipHistory addPending(List<MembershipRecord> records) {
        return new MembershipHistory(
                        committed,
                        Stream.concat(pending.stream(), records.stream())
                                .distinct()
                                .sorted(Comparator.comparing(MembershipRecord::position))
                                .toList())
                .withCommitted(committed);
    }

    MembershipHistory withCommitted(MembershipRecord record) {
        return new MembershipHistory(record, pending).retainPending(position -> position.isAfter(record.position()));
    }

    MembershipHistory retainPending(Predicate<LogPosition> isRetained) {
        return new MembershipHistory(
                committed,
                pending.stream()
                        .filter(record -> isRetained.test(record.position()))
                        .toList());
    }

    void writeTo(ByteWriter writer) {
        committed.writeTo(writer);
        writer.writeVarLong(pending.size());
        pending.forEach(record -> record.writeTo(writer));
    }

    static MembershipHistory readFrom(ByteReader reader) {
        MembershipRecord committed = MembershipRecord.readFrom(reader);
        var pending = new ArrayList<MembershipRecord>();
        for (int remaining = reader.readCount(); remaining > 0; remaining--) {
            pending.add(MembershipRecord.readFrom(reader));
        }
        return new MembershipHistory(committed, pending);
    }
}
