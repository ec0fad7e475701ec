package io.twinsite.partition.api;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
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
     * site follows {@code startCheckpoint} in its stream. The branch's outbound mutations follow {@code startSequence}, and
     * its conflict records {@code startConflictSequence}. Its leader issued no timestamp before {@code startWallNanos}.
     */
    public record Branch(
            long id,
            long startTimestamp,
            long startCheckpoint,
            long startSequence,
            long startConflictSequence,
            long startWallNanos) {
        /** Returns a branch that no history holds, and that starts no later than this one or {@code other}. */
        private Branch mergeStarts(Branch other) {
            return new Branch(
                    0,
                    Math.min(startTimestamp, other.startTimestamp),
                    Math.min(startCheckpoint, other.startCheckpoint),
                    Math.min(startSequence, other.startSequence),
                    Math.min(startConflictSequence, other.startConflictSequence),
                    Long.MAX_VALUE);
        }
    }

    /** A null {@code bytes} stands for a partition without a branch. */
    public static Lineage decode(byte @Nullable [] bytes) {
        if (bytes == null) {
            return EMPTY;
        }
        var reader = new ByteReader(bytes);
        return new Lineage(Stream.generate(() -> new Branch(
                        reader.readLong(),
                        reader.readLong(),
                        reader.readVarLong(),
                        reader.readVarLong(),
                        reader.readVarLong(),
                        reader.readLong()))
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
            writer.writeVarLong(branch.startSequence());
            writer.writeVarLong(branch.startConflictSequence());
            writer.writeLong(branch.startWallNanos());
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

    /** Returns whether {@code timestamp} lies between the last write of one branch and the start of the next. */
    public boolean isIdleAt(long timestamp) {
        return branches.stream()
                .anyMatch(branch -> branch.startTimestamp() < timestamp && timestamp < branch.startWallNanos());
    }

    /** Returns whether {@code timestamp} lies within a branch. The last one has no end. */
    public boolean isActiveAt(long timestamp) {
        return IntStream.range(0, branches.size())
                .anyMatch(index -> branches.get(index).startWallNanos() <= timestamp
                        && (index == branches.size() - 1
                                || timestamp <= branches.get(index + 1).startTimestamp()));
    }

    /** Returns the index of the last branch whose {@code startValue} is below {@code value}, or 0. */
    public int findBranchIndex(ToLongFunction<Branch> startValue, long value) {
        int index = Math.max(0, branches.size() - 1);
        while (index > 0 && startValue.applyAsLong(branches.get(index)) >= value) {
            index--;
        }
        return index;
    }

    /**
     * Keeps the branch at {@code index} and the {@code latestCount} latest, with one placeholder for those in between. That
     * decides whether another history holds an item of that branch, however many branches have followed.
     */
    public Lineage summarizeBranches(int index, int latestCount) {
        int latestIndex = branches.size() - latestCount;
        if (index >= latestIndex) {
            return retainLatest(latestCount);
        }
        var summary = new ArrayList<>(List.of(branches.get(index)));
        List<Branch> omitted = branches.subList(index + 1, latestIndex);
        if (!omitted.isEmpty()) {
            summary.add(omitted.stream().reduce(omitted.getFirst(), Branch::mergeStarts));
        }
        summary.addAll(branches.subList(latestIndex, branches.size()));
        return new Lineage(List.copyOf(summary));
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

    /** As {@link #findCommonTimestamp}, for the sequences of outbound mutations. */
    public long findCommonSequence(Lineage other, long lastSequence) {
        return findCommonValue(other, Branch::startSequence, lastSequence);
    }

    /** As {@link #findCommonTimestamp}, for the sequences of conflict records. */
    public long findCommonConflictSequence(Lineage other, long lastSequence) {
        return findCommonValue(other, Branch::startConflictSequence, lastSequence);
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
