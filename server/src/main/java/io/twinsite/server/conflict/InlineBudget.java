package io.twinsite.server.conflict;

import io.twinsite.model.ConflictRecord;

/** Omits the large contents of one partition's page, because a node holds a page of every partition at once. */
public final class InlineBudget {
    private static final int BYTES_PER_PAGE = 12 << 10;
    private static final int BYTES_PER_RECORD = 8 << 10;

    private long remainingBytes;

    public InlineBudget(int recordCount) {
        remainingBytes = computeMaxBytes(recordCount);
    }

    /** Returns the limit on the contents of one partition's page of {@code recordCount} records. */
    public static long computeMaxBytes(int recordCount) {
        return BYTES_PER_PAGE + (long) BYTES_PER_RECORD * recordCount;
    }

    /** Returns whether the contents of {@code conflict} fit the page, and charges them if so. */
    public boolean tryCharge(ConflictRecord conflict) {
        if (conflict.getContentBytes() > remainingBytes) {
            return false;
        }
        remainingBytes -= conflict.getContentBytes();
        return true;
    }
}
