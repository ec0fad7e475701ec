package io.twinsite.raft;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Summarizes a replica's committed entries, compacted ones included, for the {@link ForkDetector} of another. Every fork
 * begins with skipped terms on one branch, so the entries on both sides of each skip suffice.
 */
final class TermBoundaries {
    /** Bounds the state record, which a busy group rewrites in every election timeout. */
    private static final int MAX_POSITION_COUNT = 128;

    private TermBoundaries() {}

    /** Returns the last committed entry and {@link #listBoundaries}. Requires a committed entry. */
    static List<LogPosition> listPositions(Replica replica) {
        return Stream.concat(
                        Stream.of(replica.log.getPosition(replica.getCommitIndex())), listBoundaries(replica).stream())
                .toList();
    }

    /** Returns the committed entries next to skipped terms, highest first. */
    static List<LogPosition> listBoundaries(Replica replica) {
        GroupLog log = replica.log;
        var positions = new ArrayList<LogPosition>();
        for (long index = replica.getCommitIndex();
                index > log.getBaseIndex() && positions.size() < MAX_POSITION_COUNT; ) {
            long term = log.getPosition(index).term();
            index = log.findPossibleMatch(new LogPosition(term - 1, index));
            if (index >= Math.max(1, log.getBaseIndex())
                    && term - log.getPosition(index).term() > 1) {
                positions.add(new LogPosition(term, index + 1));
                positions.add(log.getPosition(index));
            }
        }
        positions.addAll(retainThrough(replica.getSavedTermStarts(), log.getBaseIndex()));
        return positions.stream().limit(MAX_POSITION_COUNT).toList();
    }

    /** Returns the term before which the skips of {@code positions} may be incomplete, or 0. */
    static long findOldestListedTerm(List<LogPosition> positions) {
        return positions.size() >= MAX_POSITION_COUNT ? positions.getLast().term() : 0;
    }

    /** Returns the pairs of {@code boundaries} whose later entry is at most at {@code index}. */
    static List<LogPosition> retainThrough(List<LogPosition> boundaries, long index) {
        return IntStream.range(0, boundaries.size() / 2)
                .filter(pair -> boundaries.get(2 * pair).index() <= index)
                .mapToObj(pair -> boundaries.subList(2 * pair, 2 * pair + 2))
                .flatMap(List::stream)
                .toList();
    }
}
