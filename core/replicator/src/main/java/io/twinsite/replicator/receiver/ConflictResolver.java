package io.twinsite.replicator.receiver;

import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.MalformedDataException;
import io.twinsite.model.Metadata;
import io.twinsite.model.MutationView;
import io.twinsite.replicator.api.MetadataResult;
import io.twinsite.replicator.api.ReplicatorStatus;
import io.twinsite.replicator.api.TargetStore;

/** Implements rule 3: reads the target's metadata, decides, and commits the decision with a compare-and-swap. */
final class ConflictResolver {
    /** A write is deferred after this many failed swaps, so a hot key neither starves nor stalls its partition. */
    private static final int MAX_SWAP_ATTEMPTS = 2;

    private long resolvedCount;
    private long duplicateCount;
    private long metadataReadCount;
    private long failedSwapCount;
    private long deferredCount;

    void resolveMutation(TargetStore target, MutationView mutation, boolean mustDeferWrite) {
        resolvedCount++;
        try {
            commitMutation(target, mutation, mustDeferWrite);
        } catch (MalformedDataException exception) {
            // The checkpoint may have advanced without a verdict, so a link reset would skip the mutation.
            throw new IllegalStateException(
                    "the target cannot decode its data: sequence=" + mutation.getSequence(), exception);
        }
    }

    private void commitMutation(TargetStore target, MutationView mutation, boolean mustDeferWrite) {
        if (!mutation.getKind().isWrite()) {
            target.applyEntry(mutation.toMutation());
            return;
        }
        for (int attempt = 0; attempt < MAX_SWAP_ATTEMPTS && !mustDeferWrite; attempt++) {
            if (tryResolveWrite(target, mutation)) {
                return;
            }
            failedSwapCount++;
        }
        deferWrite(target, mutation);
    }

    void countDuplicate() {
        duplicateCount++;
    }

    ReplicatorStatus.Inbound getStatus() {
        return new ReplicatorStatus.Inbound(
                resolvedCount + duplicateCount, duplicateCount, metadataReadCount, failedSwapCount, deferredCount);
    }

    private boolean tryResolveWrite(TargetStore target, MutationView write) {
        metadataReadCount++;
        return switch (target.readMetadata(write)) {
            case MetadataResult.Found(var current) -> swapDecision(target, write, current);
            case MetadataResult.NotFound() -> swapDecision(target, write, DocumentMetadata.ABSENT);

            case MetadataResult.Locked() -> {
                deferWrite(target, write);
                yield true;
            }
        };
    }

    private static boolean swapDecision(TargetStore target, MutationView write, Metadata current) {
        return target.compareAndSwap(write, current.cas(), write.resolveAgainst(current));
    }

    private void deferWrite(TargetStore target, MutationView write) {
        deferredCount++;
        target.deferMutation(write.toMutation());
    }
}
