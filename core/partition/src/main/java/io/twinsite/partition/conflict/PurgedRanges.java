package io.twinsite.partition.conflict;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.partition.api.PurgedRange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes and merges the time ranges from which conflict records were purged. */
final class PurgedRanges {
    static final byte[] RECORD_KEY = {0};

    private static final int MAX_RANGE_COUNT = 16;

    private PurgedRanges() {}

    static List<PurgedRange> decodeRanges(byte @Nullable [] encodedRanges) {
        var ranges = new ArrayList<PurgedRange>();
        if (encodedRanges != null) {
            var reader = new ByteReader(encodedRanges);
            while (reader.hasRemaining()) {
                ranges.add(new PurgedRange(reader.readVarLong(), reader.readVarLong(), reader.readVarLong()));
            }
        }
        return ranges;
    }

    /** Returns {@code encodedRanges} with {@code addedRange}. Overlapping ranges merge, as do the oldest beyond the limit. */
    static byte[] addRange(byte @Nullable [] encodedRanges, PurgedRange addedRange) {
        var ranges = decodeRanges(encodedRanges);
        ranges.add(addedRange);
        ranges.sort(Comparator.comparingLong(PurgedRange::sinceMillis));
        var disjointRanges = new ArrayDeque<PurgedRange>();
        for (var range : ranges) {
            boolean overlaps = !disjointRanges.isEmpty()
                    && range.sinceMillis() <= disjointRanges.getLast().untilMillis();
            disjointRanges.add(overlaps ? mergeRanges(disjointRanges.removeLast(), range) : range);
        }
        if (disjointRanges.size() > MAX_RANGE_COUNT) {
            disjointRanges.addFirst(mergeRanges(disjointRanges.removeFirst(), disjointRanges.removeFirst()));
        }
        var writer = new ByteWriter();
        for (var range : disjointRanges) {
            writer.writeVarLong(range.sinceMillis());
            writer.writeVarLong(range.untilMillis());
            writer.writeVarLong(range.recordCount());
        }
        return writer.toByteArray();
    }

    static PurgedRange mergeRanges(PurgedRange first, PurgedRange second) {
        return new PurgedRange(
                Math.min(first.sinceMillis(), second.sinceMillis()),
                Math.max(first.untilMillis(), second.untilMillis()),
                first.recordCount() + second.recordCount());
    }
}
