package io.twinsite.model;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;

/** Finds the bodies that rule 9 allows a source to omit from a range of consecutive log entries. */
public final class MutationRanges {
    /** The entry count at which a range is closed. The target resolves a range in one commit. */
    public static final int MAX_ENTRY_COUNT = 4096;

    /** The size, before bodies are omitted, at which a range is closed. {@link RangeReader} exempts large puts. */
    public static final int MAX_BYTES = 8 << 20;

    /** The size of one read from the log. */
    public static final int PAGE_BYTES = 64 << 10;

    /** Reads about {@code maxBytes} of consecutive log entries, at least one. */
    @FunctionalInterface
    public interface LogReader {
        List<Mutation> readMutations(long fromSequence, int maxBytes);
    }

    private MutationRanges() {}

    /**
     * Returns {@code range} with {@code omittedKind} in place of each put whose key's next entry in the range is a
     * write. A purge marker therefore never separates an omitted body from its successor.
     */
    public static List<Mutation> omitReplacedBodies(List<Mutation> range, Mutation.Kind omittedKind) {
        var result = new ArrayList<>(range);
        var replacedKeys = new HashSet<Key>();
        for (int index = result.size() - 1; index >= 0; index--) {
            Mutation mutation = result.get(index);
            if (!mutation.kind().isWrite()) {
                replacedKeys.remove(mutation.key());
            } else if (!replacedKeys.add(mutation.key()) && mutation.kind() == Mutation.Kind.PUT) {
                result.set(index, mutation.withoutBody(omittedKind));
            }
        }
        return result;
    }

    public static long sumSizeBytes(List<Mutation> mutations) {
        long sizeBytes = 0;
        for (int index = 0; index < mutations.size(); index++) {
            sizeBytes += mutations.get(index).getSizeBytes();
        }
        return sizeBytes;
    }
}
