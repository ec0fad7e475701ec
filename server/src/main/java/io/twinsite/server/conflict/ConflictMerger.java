package io.twinsite.server.conflict;

import static java.util.Objects.requireNonNull;

import io.twinsite.server.gateway.Deadline;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Merges sorted runs of conflict records, reading more of a run only when the output needs it. */
final class ConflictMerger {
    private static final long MAX_CONTENT_BYTES = 16 << 20;
    private static final int MARGIN_STANDARD_DEVIATIONS = 3;

    private ConflictMerger() {}

    /** A batch, and the function that reads what follows a cursor; several runs if the partitions changed leaders. */
    static final class Run {
        private final Deque<ConflictBatch.Entry> entries;
        private final byte @Nullable [] nextCursor;
        private final Function<byte[], List<Run>> continuation;

        Run(ConflictBatch batch, Function<byte[], List<Run>> continuation) {
            this.entries = new ArrayDeque<>(batch.entries());
            this.nextCursor = batch.nextCursor();
            this.continuation = continuation;
        }

        private boolean hasMore() {
            return !entries.isEmpty() || nextCursor != null;
        }

        private boolean hasEntryAt(byte[] position) {
            return !entries.isEmpty() && Arrays.equals(getPosition(), position);
        }

        private byte[] getPosition() {
            return entries.isEmpty()
                    ? requireNonNull(nextCursor)
                    : entries.getFirst().position();
        }
    }

    /** Returns how many records to read at first from a source that is expected to hold {@code share} of them. */
    static int computeReadLimit(int limit, double share) {
        double expectedCount = limit * share;
        return Math.clamp((long) (expectedCount + MARGIN_STANDARD_DEVIATIONS * Math.sqrt(expectedCount)), 1, limit);
    }

    /**
     * Returns the first {@code limit} records; fewer if they are large, or if {@code deadline} expires. It returns one more if
     * both sites hold a record at the last position, because the cursor covers both.
     */
    static ConflictBatch mergeRuns(List<Run> initialRuns, int limit, Deadline deadline) {
        // At equal positions an entry comes first, because a cursor covers its own position.
        var runs = new PriorityQueue<>(Comparator.comparing(Run::getPosition, Arrays::compareUnsigned)
                .thenComparing(run -> run.entries.isEmpty()));
        initialRuns.stream().filter(Run::hasMore).forEach(runs::add);
        var entries = new ArrayList<ConflictBatch.Entry>();
        long contentBytes = 0;
        while (!runs.isEmpty()) {
            Run run = runs.remove();
            byte[] position = run.getPosition();
            if (run.entries.isEmpty()) {
                if (deadline.hasExpired()) {
                    return new ConflictBatch(entries, position);
                }
                run.continuation.apply(position).stream().filter(Run::hasMore).forEach(runs::add);
                continue;
            }
            entries.add(run.entries.removeFirst());
            contentBytes += entries.getLast().contentBytes();
            if (run.hasMore()) {
                runs.add(run);
            }
            if (!runs.isEmpty()
                    && (entries.size() >= limit || contentBytes >= MAX_CONTENT_BYTES)
                    && !runs.element().hasEntryAt(position)) {
                return new ConflictBatch(entries, position);
            }
        }
        return new ConflictBatch(entries, null);
    }
}
