package io.twinsite.partition.lock;

import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Limits;
import io.twinsite.partition.api.AttributeEdit;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.document.BodyTransformer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;

/**
 * Estimates what the local writes in one queue rewrite beyond their own bytes, so that the {@link DrainBudget} keeps them
 * within P4's deadline. Every write logs the local attributes again, an edit of a user attribute also the body, and a
 * patch or an edit inside an attribute parses its text too. Each part counts with the size that it can reach through the entries before the write.
 */
final class RewriteCosts {
    /** Parsing a byte takes at most about as long as writing it. */
    private static final int PATCH_COST_PER_BODY_BYTE = 2;

    /** After the pass over a whole text, each edit parses the part around its path again. */
    private static final int REPARSED_BYTES_PER_EDIT = 2048;

    /**
     * The least charge of an edit inside a local attribute, which the holder may enlarge. Locating a field in attributes of
     * the maximum size takes about as long as logging this many bytes, and a batch logs them only once.
     */
    private static final int MIN_LOCAL_FIELD_EDIT_BYTES = 20 << 10;

    /** The fixed cost of a write covers a smaller rewrite. */
    private static final int MIN_CHARGED_BYTES = 256;

    /** The size of a smaller queue is a sufficient bound on its bodies. */
    private static final int MIN_SUMMARIZED_QUEUE_BYTES = 4096;

    private final LockRecord lockRecord;

    /** The entries before this position are from earlier leaders, and only their sums are known. */
    private final long inheritedEndPosition;

    private final ArrayDeque<EntrySize> charges = new ArrayDeque<>(0);

    /** The bodies in the queue that no later one exceeds, so the first is the largest. */
    private final ArrayDeque<EntrySize> largestBodies = new ArrayDeque<>(0);

    private final Map<String, Integer> attributeBytesByPath = new HashMap<>();
    private final long inheritedRewriteBytes;
    private long patchBytes;

    private record EntrySize(long position, long sizeBytes) {}

    RewriteCosts(LockRecord lockRecord) {
        this.lockRecord = lockRecord;
        this.inheritedEndPosition = lockRecord.tailPosition;
        this.inheritedRewriteBytes = lockRecord.rewriteBytes;
        if (lockRecord.getQueueLength() > 0) {
            addBody(
                    inheritedEndPosition - 1,
                    lockRecord.maxBodyBytes > 0 ? lockRecord.maxBodyBytes : lockRecord.queuedBytes);
        }
    }

    /** Returns the charge that the entry of {@code write} stores. */
    int estimatePatchBytes(Request.Write write, BodyTransformer transformer) {
        return write.update() instanceof Update.Patch patch
                ? PATCH_COST_PER_BODY_BYTE
                        * estimateMaxBodyBytes(transformer.estimateBodyBytes(write.key()), patch.countBodyBytes())
                : 0;
    }

    /** Returns the remaining charge of {@code write}, for {@link #addEntry}. */
    int estimateRewriteBytes(Request.Write write, DocumentMetadata current, BodyTransformer transformer) {
        long sizeBytes = Math.min(
                current.localAttributes().getSizeBytes() + lockRecord.attributeGrowthBytes, Limits.MAX_ATTRIBUTE_BYTES);
        Update update = write.update();
        if (update.needsContent()) {
            int contentBytes = estimateMaxBodyBytes(transformer.estimateStoredBytes(write.key()), 0);
            boolean keepsBody = update instanceof Update.Edit edit && edit.body() == null;
            sizeBytes += keepsBody ? contentBytes : Math.min(contentBytes, Limits.MAX_ATTRIBUTE_BYTES);
        }
        long fieldEditCount = update.listAttributeEdits().stream()
                .filter(AttributeEdit::isFieldEdit)
                .count();
        if (fieldEditCount > 0) {
            long attributeBytes = Math.min(sizeBytes, Limits.MAX_ATTRIBUTE_BYTES);
            sizeBytes += PATCH_COST_PER_BODY_BYTE
                    * (attributeBytes + fieldEditCount * Math.min(attributeBytes, REPARSED_BYTES_PER_EDIT));
        }
        if (update.listAttributeEdits().stream().anyMatch(edit -> edit.isFieldEdit() && edit.isLocal())) {
            sizeBytes = Math.max(sizeBytes, MIN_LOCAL_FIELD_EDIT_BYTES);
        }
        return sizeBytes < MIN_CHARGED_BYTES ? 0 : (int) sizeBytes;
    }

    void addEntry(long position, DeferredWrite write, int encodedBytes, int rewriteBytes) {
        if (rewriteBytes > 0) {
            charges.add(new EntrySize(position, rewriteBytes));
            lockRecord.rewriteBytes += rewriteBytes;
        }
        Update update =
                write instanceof DeferredWrite.Local local ? local.write().update() : null;
        if (update instanceof Update.Patch patch) {
            patchBytes += patch.countBodyBytes();
        } else if (!(update instanceof Update.Edit edit && edit.body() == null)) {
            addBody(position, encodedBytes);
        }
        if (update != null) {
            update.listAttributeEdits().forEach(this::addAttributeGrowth);
        }
        updateBodyBound();
    }

    /** Call it after the head has passed {@code position}. */
    void removeEntry(long position, DeferredWrite write) {
        if (position + 1 == inheritedEndPosition) {
            lockRecord.rewriteBytes -= inheritedRewriteBytes;
        } else if (!charges.isEmpty() && charges.getFirst().position() == position) {
            lockRecord.rewriteBytes -= charges.remove().sizeBytes();
        }
        if (!largestBodies.isEmpty() && largestBodies.getFirst().position() == position) {
            largestBodies.remove();
        }
        if (position >= inheritedEndPosition
                && write instanceof DeferredWrite.Local local
                && local.write().update() instanceof Update.Patch patch) {
            patchBytes -= patch.countBodyBytes();
        }
        if (lockRecord.localWriteCount == 0) {
            attributeBytesByPath.clear();
            lockRecord.attributeGrowthBytes = 0;
        }
        updateBodyBound();
    }

    private void addBody(long position, long sizeBytes) {
        while (!largestBodies.isEmpty() && largestBodies.getLast().sizeBytes() <= sizeBytes) {
            largestBodies.removeLast();
        }
        largestBodies.add(new EntrySize(position, sizeBytes));
    }

    // Edits of one path replace each other, so only the largest counts.
    private void addAttributeGrowth(AttributeEdit edit) {
        int sizeBytes = edit.path().length() + edit.json().length();
        int oldBytes = attributeBytesByPath.getOrDefault(edit.path(), 0);
        if (sizeBytes > oldBytes && lockRecord.attributeGrowthBytes < Limits.MAX_ATTRIBUTE_BYTES) {
            attributeBytesByPath.put(edit.path(), sizeBytes);
            lockRecord.attributeGrowthBytes += sizeBytes - oldBytes;
        }
    }

    private void updateBodyBound() {
        lockRecord.maxBodyBytes = lockRecord.queuedBytes < MIN_SUMMARIZED_QUEUE_BYTES ? 0 : estimateMaxBodyBytes(1, 0);
    }

    private int estimateMaxBodyBytes(int bodyBytes, int valueBytes) {
        long largestBytes =
                largestBodies.isEmpty() ? 0 : largestBodies.getFirst().sizeBytes();
        long maxBodyBytes = Math.max(bodyBytes, largestBytes) + patchBytes + valueBytes;
        return (int) Math.min(maxBodyBytes, Math.max(bodyBytes, Limits.MAX_BODY_BYTES));
    }
}
