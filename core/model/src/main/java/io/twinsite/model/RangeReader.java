package io.twinsite.model;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Reads one range of rule 9 a page at a time, so that requests can run between the pages. It elides a body as soon as it
 * has read the successor, so a range can span many versions of a document of any size. A complete range can be
 * {@linkplain #extendRange extended} once, to reach keys that repeat at a greater distance.
 */
public final class RangeReader {
    private static final int MIN_LARGE_ENTRY_BYTES = 512 << 10;

    /** The size that a range can reach if its last entry has a body of the maximum size. */
    private static final long MAX_RETAINED_BYTES = MutationRanges.MAX_BYTES + Limits.MAX_BODY_BYTES;

    /** Exceeds a partition's writes in 100 s at 300,000 per second and site. */
    private static final int MAX_EXTENDED_ENTRY_COUNT = 32_768;

    /** Holds two bodies of the maximum size, as the target's limit for uncommitted messages does. */
    private static final long MAX_EXTENDED_RETAINED_BYTES = 2L * Limits.MAX_BODY_BYTES + (2 << 20);

    /** The link bytes of a write without its body, rounded up. */
    private static final int ELIDED_ENTRY_BYTES = 8;

    /** An extension is effective if it reduces the share of bodies that remain to this fraction. */
    private static final double MAX_EXTENDED_BODY_RATIO = 0.75;

    /** Bounds the time for which the stream sends nothing. */
    private static final long MAX_READ_BYTES = 1L << 30;

    private final MutationRanges.LogReader log;
    private final long firstSequence;
    private final List<Mutation> mutations = new ArrayList<>();
    private final Map<Key, Integer> putIndexByKey = new HashMap<>();
    private long readBytes;
    private long retainedBytes;
    private long largePutBytes;
    private long retainedContentBytes;
    private boolean hasRejectedEntry;
    private boolean isExtended;
    private double unextendedBodyShare;

    public RangeReader(MutationRanges.LogReader log, long firstSequence) {
        this.log = log;
        this.firstSequence = firstSequence;
    }

    public long getFirstSequence() {
        return firstSequence;
    }

    /** Reads about {@code pageBytes} more of an incomplete range, and returns the page's entry count. */
    public int readPage(int pageBytes) {
        List<Mutation> page = log.readMutations(firstSequence + mutations.size(), pageBytes);
        for (int index = 0; index < page.size() && !hasRejectedEntry; index++) {
            hasRejectedEntry = !tryAddEntry(page.get(index));
        }
        return page.size();
    }

    /** Returns whether the range is full or reaches the log's {@code lastSequence}. */
    public boolean isComplete(long lastSequence) {
        boolean isFull = isExtended
                ? mutations.size() >= MAX_EXTENDED_ENTRY_COUNT
                : mutations.size() >= MutationRanges.MAX_ENTRY_COUNT
                        || readBytes - largePutBytes >= MutationRanges.MAX_BYTES;
        return isFull || hasRejectedEntry || !canReadMore(lastSequence);
    }

    /** Returns whether further entries exist, and the bodies that they could replace outweigh the versions. */
    public boolean canExtend(long lastSequence) {
        return !isExtended
                && canReadMore(lastSequence)
                && retainedContentBytes > (long) ELIDED_ENTRY_BYTES * mutations.size();
    }

    /** Raises the limits of a complete range. */
    public void extendRange() {
        isExtended = true;
        hasRejectedEntry = false;
        unextendedBodyShare = getBodyShare();
    }

    /** Returns whether the range was extended, and elides little more than shorter ranges would. */
    public boolean isExtensionIneffective() {
        return isExtended && getBodyShare() > unextendedBodyShare * MAX_EXTENDED_BODY_RATIO;
    }

    /** Returns whether the range may occupy more memory than {@link MutationRanges#MAX_BYTES}. */
    public boolean isLarge() {
        return largePutBytes > 0 || isExtended;
    }

    /** Returns the size of the range with all its bodies. */
    public long getReadBytes() {
        return readBytes;
    }

    /** Returns the size of the bodies that were elided so far. */
    public long getElidedBytes() {
        return readBytes - retainedBytes;
    }

    public List<Mutation> getMutations() {
        return mutations;
    }

    private boolean canReadMore(long lastSequence) {
        return readBytes < MAX_READ_BYTES && firstSequence + mutations.size() <= lastSequence;
    }

    private double getBodyShare() {
        return (double) retainedContentBytes / (double) readBytes;
    }

    private boolean tryAddEntry(Mutation entry) {
        int sizeBytes = entry.getSizeBytes();
        Integer previousIndex = putIndexByKey.get(entry.key());
        int replacedIndex = previousIndex != null && entry.kind().isWrite() ? previousIndex : -1;
        long replacedBytes =
                replacedIndex < 0 ? 0 : mutations.get(replacedIndex).content().getSizeBytes();
        long newRetainedBytes = retainedBytes + sizeBytes - replacedBytes;
        if (newRetainedBytes > (isExtended ? MAX_EXTENDED_RETAINED_BYTES : MAX_RETAINED_BYTES)
                && !mutations.isEmpty()) {
            return false;
        }
        if (replacedIndex >= 0) {
            mutations.set(replacedIndex, mutations.get(replacedIndex).withoutBody(Mutation.Kind.ELIDED));
        }
        if (entry.kind() == Mutation.Kind.PUT) {
            putIndexByKey.put(entry.key(), mutations.size());
            largePutBytes += sizeBytes >= MIN_LARGE_ENTRY_BYTES ? sizeBytes : 0;
        } else {
            putIndexByKey.remove(entry.key());
        }
        retainedContentBytes += entry.content().getSizeBytes() - replacedBytes;
        mutations.add(entry);
        readBytes += sizeBytes;
        retainedBytes = newRetainedBytes;
        return true;
    }
}
