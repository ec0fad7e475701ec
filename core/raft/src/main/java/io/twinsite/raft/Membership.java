package io.twinsite.raft;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.MalformedDataException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * The replicas of a group, in ascending order of node ID.
 *
 * @param learners replicas that receive the log but neither vote nor count toward a quorum
 * @param preferredLeader the voter to which leadership returns whenever it has caught up, or 0
 * @param tieBreakers while one of three voters is being replaced, the two that stay; otherwise empty. They form a quorum,
 *     because they are a majority both before and after the change.
 */
public record Membership(List<Integer> voters, List<Integer> learners, int preferredLeader, List<Integer> tieBreakers) {
    public static final int MAX_NODE_ID = 65_535;

    /** The membership of a replica that has not yet learned one. */
    public static final Membership UNKNOWN = ofVoters(List.of(), 0);

    public Membership {
        voters = voters.stream().sorted().toList();
        learners = learners.stream().sorted().toList();
        tieBreakers = List.copyOf(tieBreakers);
        if (!tieBreakers.isEmpty()
                && 2 * voters.stream().filter(tieBreakers::contains).count() != voters.size()) {
            throw new MalformedDataException(
                    "tieBreakers must be half of the voters: tieBreakers=%s, voters=%s".formatted(tieBreakers, voters));
        }
        long validCount = Stream.concat(voters.stream(), learners.stream())
                .filter(nodeId -> nodeId >= 1 && nodeId <= MAX_NODE_ID)
                .distinct()
                .count();
        if (validCount != (long) voters.size() + learners.size()) {
            throw new MalformedDataException("node IDs must be distinct and in [1, %d]: voters=%s, learners=%s"
                    .formatted(MAX_NODE_ID, voters, learners));
        }
        if (preferredLeader != 0 && !voters.contains(preferredLeader)) {
            throw new MalformedDataException("preferredLeader must be 0 or a voter: preferredLeader=%d, voters=%s"
                    .formatted(preferredLeader, voters));
        }
    }

    public Membership(List<Integer> voters, List<Integer> learners, int preferredLeader) {
        this(voters, learners, preferredLeader, List.of());
    }

    public static Membership ofVoters(List<Integer> voters, int preferredLeader) {
        return new Membership(voters, List.of(), preferredLeader);
    }

    public boolean isVoter(int nodeId) {
        return voters.contains(nodeId);
    }

    public boolean isMember(int nodeId) {
        return voters.contains(nodeId) || learners.contains(nodeId);
    }

    /** Returns the voters followed by the learners. */
    public List<Integer> getMembers() {
        return Stream.concat(voters.stream(), learners.stream()).toList();
    }

    public int getQuorumSize() {
        return voters.size() / 2 + 1;
    }

    /** Returns whether the voters that pass {@code isCounted} form a quorum. */
    public boolean isQuorum(IntPredicate isCounted) {
        int voterCount = 0;
        for (int nodeId : voters) {
            voterCount += isCounted.test(nodeId) ? 1 : 0;
        }
        return voterCount >= getQuorumSize()
                || (!tieBreakers.isEmpty() && tieBreakers.stream().allMatch(isCounted::test));
    }

    Membership withTieBreakers(List<Integer> nodeIds) {
        return new Membership(voters, learners, preferredLeader, nodeIds);
    }

    Membership addLearner(int nodeId) {
        return new Membership(voters, addNode(learners, nodeId), preferredLeader, tieBreakers);
    }

    Membership promoteLearner(int nodeId) {
        return new Membership(addNode(voters, nodeId), removeNode(learners, nodeId), preferredLeader);
    }

    Membership removeMember(int nodeId) {
        return new Membership(
                removeNode(voters, nodeId),
                removeNode(learners, nodeId),
                preferredLeader == nodeId ? 0 : preferredLeader,
                isVoter(nodeId) ? List.of() : tieBreakers);
    }

    public byte[] encode() {
        var writer = new ByteWriter();
        writeNodes(writer, voters);
        writeNodes(writer, learners);
        writer.writeVarLong(preferredLeader);
        if (!tieBreakers.isEmpty()) {
            writeNodes(writer, tieBreakers);
        }
        return writer.toByteArray();
    }

    public static Membership decode(byte[] bytes) {
        var reader = new ByteReader(bytes);
        var membership = new Membership(readNodes(reader), readNodes(reader), reader.readVarInt());
        if (reader.getRemainingBytes() > 1) {
            membership = membership.withTieBreakers(readNodes(reader));
        }
        if (reader.hasRemaining()) {
            throw new MalformedDataException("membership has trailing bytes: count=" + reader.getRemainingBytes());
        }
        return membership;
    }

    private static void writeNodes(ByteWriter writer, List<Integer> nodeIds) {
        writer.writeVarLong(nodeIds.size());
        nodeIds.forEach(writer::writeVarLong);
    }

    private static List<Integer> readNodes(ByteReader reader) {
        var nodeIds = new ArrayList<Integer>();
        for (int remaining = reader.readCount(); remaining > 0; remaining--) {
            nodeIds.add(reader.readVarInt());
        }
        return nodeIds;
    }

    private static List<Integer> addNode(List<Integer> nodeIds, int nodeId) {
        return Stream.concat(nodeIds.stream(), Stream.of(nodeId)).toList();
    }

    private static List<Integer> removeNode(List<Integer> nodeIds, int nodeId) {
        return nodeIds.stream().filter(other -> other != nodeId).toList();
    }
}
