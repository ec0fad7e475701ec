package io.twinsite.partition.api;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The points, oldest first, at which a partition's history may have diverged from that of another replica. The lineages of
 * two replicas show which local writes both hold. The encoding is a disk and wire format of cluster version 3.
 */
public record Lineage(List<Branch> branches) {
    public static final Lineage EMPTY = new Lineage(List.of());

    /**
     * {@code id} is random. Every local write of the branch arrived after {@code startTimestamp}, and every write of the other
     * site follows {@code startCheckpoint} in its stream.
     */
    public record Branch(long id, long startTimestamp, long startCheckpoint) {}

    /** A null {@code bytes} stands for a partition without a branch. */
    public static Lineage decode(byte @Nullable [] bytes) {
        if (bytes == null) {
            return EMPTY;
        }
        var reader = new ByteReader(bytes);
        return new Lineage(Stream.generate(() -> new Branch(reader.readLong(), reader.readLong(), reader.readVarLong()))
                .limit(reader.readCount())
                .toList());
    }

    public byte[] encode() {
        var writer = new ByteWriter();
        writer.writeVarLong(branches.size());
        for (Branch branch : branches) {
            writer.writeLong(branch.id());
            writer.writeLong(branch.startTimestamp());
            writer.writeVarLong(branch.startCheckpoint());
        }
        return writer.toByteArray();
    }

    public Lineage withBranch(Branch branch) {
        return new Lineage(Stream.concat(branches.stream(), Stream.of(branch)).toList());
    }

    public Lineage retainLatest(int maxBranchCount) {
        return new Lineage(
                List.copyOf(branches.subList(Math.max(0, branches.size() - maxBranchCount), branches.size())));
    }

    /**
     * Returns the timestamp up to which this history and {@code other} received the same local writes, or 0 if they share
     * no branch. {@code clockTimestamp} is the present hybrid clock of this history.
     */
    public long findCommonTimestamp(Lineage other, long clockTimestamp) {
        return findCommonValue(other, Branch::startTimestamp, clockTimestamp);
    }

    /** As {@link #findCommonTimestamp}, for the sequences of the other site's writes. */
    public long findCommonCheckpoint(Lineage other, long checkpoint) {
        return findCommonValue(other, Branch::startCheckpoint, checkpoint);
    }

    private long findCommonValue(Lineage other, ToLongFunction<Branch> startValue, long presentValue) {
        for (int otherIndex = other.branches.size() - 1; otherIndex >= 0; otherIndex--) {
            int index = branches.lastIndexOf(other.branches.get(otherIndex));
            if (index >= 0) {
                // A branch starts below its predecessor if the clock returned from the future.
                return Stream.concat(streamSuccessors(index), other.streamSuccessors(otherIndex))
                        .mapToLong(startValue)
                        .reduce(presentValue, Math::min);
            }
        }
        return 0;
    }

    private Stream<Branch> streamSuccessors(int index) {
        return branches.subList(index + 1, branches.size()).stream();
    }
}
