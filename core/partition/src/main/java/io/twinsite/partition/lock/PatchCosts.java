package io.twinsite.partition.lock;

import io.twinsite.model.Limits;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.shard.DrainBudget;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the patches in one queue within P4's deadline. However small its entry, a patch parses and writes the whole body,
 * so it is charged to the {@link DrainBudget} with the size that the body can reach through the entries before it.
 */
final class PatchCosts {
    /** Parsing a byte takes at most about as long as writing it. */
    private static final int COST_PER_BODY_BYTE = 2;

    private int maxEntryBytes;
    private long patchBytes;

    /** Returns the refusal of a patch whose body has outgrown its charge, if the queue would not drain in time. */
    static Response.@Nullable Failure checkLanding(int chargedBytes, int bodyBytes, long remainingWriteCount) {
        long costBytes = (long) COST_PER_BODY_BYTE * bodyBytes;
        long drainNanos = DrainBudget.estimateDrainNanos(0, remainingWriteCount * costBytes);
        return costBytes <= chargedBytes || drainNanos <= DrainBudget.MAX_DRAIN_TIME.toNanos()
                ? null
                : new Response.Failure(
                        ErrorCode.OVERLOADED,
                        "the body has grown too large for its queued patches: body_bytes=%d, queued_write_count=%d"
                                .formatted(bodyBytes, remainingWriteCount));
    }

    int estimateChargeBytes(int bodyBytes, int valueBytes) {
        long maxBodyBytes = Math.max(bodyBytes, maxEntryBytes) + patchBytes + valueBytes;
        return COST_PER_BODY_BYTE * (int) Math.min(maxBodyBytes, Math.max(bodyBytes, Limits.MAX_BODY_BYTES));
    }

    void recordEntry(int sizeBytes, boolean isPatch) {
        if (isPatch) {
            patchBytes += sizeBytes;
        } else {
            maxEntryBytes = Math.max(maxEntryBytes, sizeBytes);
        }
    }

    void recordEmptyQueue() {
        maxEntryBytes = 0;
        patchBytes = 0;
    }
}
