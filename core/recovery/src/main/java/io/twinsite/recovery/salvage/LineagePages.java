package io.twinsite.recovery.salvage;

import io.twinsite.partition.api.Lineage;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.state.Table;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Stores a whole {@link Lineage} in {@link Table#REPLACED_STREAMS}, so that a new branch rewrites only the latest page. An
 * older page is keyed by the ID of the branch that follows it. No key has the 8 bytes of a stream ID.
 */
final class LineagePages {
    static final byte[] LATEST_PAGE_KEY = {0};

    private static final byte OLDER_PAGE_PREFIX = 1;
    private static final int PAGE_BRANCH_COUNT = 64;

    private LineagePages() {}

    /** Writes {@code branch} after {@code latestPage}, and returns the new latest page. */
    static Lineage appendBranch(LeaderState state, Lineage latestPage, Lineage.Branch branch) {
        Lineage page = latestPage.withBranch(branch);
        if (latestPage.branches().size() >= PAGE_BRANCH_COUNT) {
            state.putRecord(Table.REPLACED_STREAMS, encodeOlderPageKey(branch), latestPage.encode());
            page = page.retainLatest(1);
        }
        state.putRecord(Table.REPLACED_STREAMS, LATEST_PAGE_KEY, page.encode());
        return page;
    }

    /** Returns the branches of all pages. {@code reader} returns the table's value for a key. */
    static Lineage readLineage(Function<byte[], byte @Nullable []> reader) {
        var branches = new ArrayDeque<Lineage.Branch>();
        for (Lineage page = Lineage.decode(reader.apply(LATEST_PAGE_KEY));
                !page.branches().isEmpty();
                page = Lineage.decode(reader.apply(encodeOlderPageKey(branches.getFirst())))) {
            page.branches().reversed().forEach(branches::addFirst);
        }
        return new Lineage(List.copyOf(branches));
    }

    private static byte[] encodeOlderPageKey(Lineage.Branch nextBranch) {
        return ByteBuffer.allocate(1 + Long.BYTES)
                .put(OLDER_PAGE_PREFIX)
                .putLong(nextBranch.id())
                .array();
    }
}
