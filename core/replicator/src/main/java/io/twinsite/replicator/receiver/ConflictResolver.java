package io.twinsite.replicator.receiver;

import io.twinsite.model.MalformedDataException;
import io.twinsite.model.Mutation;
import io.twinsite.model.Resolution;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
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

    void resolveMutation(TargetStore target, Mutation mutation, boolean mustDeferWrite) {
        resolvedCount++;
        try {
            commitMutation(target, mutation, mustDeferWrite);
        } catch (MalformedDataException exception) {
            // The checkpoint may have advanced without a verdict, so a link reset would skip the mutation.
            throw new IllegalStateException(
                    "the target cannot decode its data: sequence=" + mutation.sequence(), exception);
        }
    }

    private void commitMutation(TargetStore target, Mutation mutation, boolean mustDeferWrite) {
        if (!mutation.kind().isWrite()) {
            target.applyEntry(mutation);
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

    private boolean tryResolveWrite(TargetStore target, Mutation write) {
        metadataReadCount++;
        return switch (target.readMetadata(write.key())) {
            case MetadataResult.Found(var version, var vector, long cas) ->
                swapDecision(target, write, version, vector, cas);
            case MetadataResult.NotFound() ->
                swapDecision(target, write, Version.NONE, VersionVector.EMPTY, MetadataResult.ABSENT_CAS);
            case MetadataResult.Locked() -> {
                deferWrite(target, write);
                yield true;
            }
        };
    }

    private static boolean swapDecision(
            TargetStore target, Mutation write, Version targetVersion, VersionVector targetVector, long expectedCas) {
        var resolution = Resolution.resolveWrite(write.version(), write.vector(), targetVersion, targetVector);
        return target.compareAndSwap(write, expectedCas, resolution);
    }

    private void deferWrite(TargetStore target, Mutation write) {
        deferredCount++;
        target.deferMutation(write);
    }
}
