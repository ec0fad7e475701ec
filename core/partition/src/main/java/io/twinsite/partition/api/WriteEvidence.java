package io.twinsite.partition.api;

import java.util.function.LongFunction;

/**
 * What a partition's leader knows of a version that a client attributes to its site.
 *
 * @param localVerdict the result of {@link PartitionQueries#findLocalVerdict}
 * @param versionRetained the result of {@link PartitionQueries#isVersionRetained}
 * @param targetVerified whether a handshake has shown that the other site's checkpoint refers to this history (rule 10)
 * @param lastSequence the last mutation in the outbound stream
 */
public record WriteEvidence(Verdict localVerdict, boolean versionRetained, boolean targetVerified, long lastSequence) {
    /** Returns the verdict. {@code targetQuery} runs {@link PartitionQueries#findVerdict} at the other site. */
    public Verdict decideVerdict(LongFunction<Verdict> targetQuery) {
        if (localVerdict != Verdict.PENDING && localVerdict != Verdict.UNKNOWN) {
            return localVerdict;
        }
        Verdict targetVerdict = targetQuery.apply(lastSequence);
        if (localVerdict == Verdict.UNKNOWN) {
            // The target's vector also covers a write that was never streamed (rules 5 and 10).
            return targetVerdict == Verdict.LOST ? Verdict.LOST : Verdict.UNKNOWN;
        }
        if (targetVerdict != Verdict.APPLIED) {
            return targetVerdict;
        }
        if (!targetVerified) {
            return Verdict.PENDING;
        }
        return versionRetained ? Verdict.APPLIED : Verdict.NOT_RETAINED;
    }

    /** Returns this evidence with the proof of the version in {@code earlier}, which may have been evicted since. */
    public WriteEvidence mergeEarlier(WriteEvidence earlier) {
        return new WriteEvidence(
                localVerdict, versionRetained || earlier.versionRetained, targetVerified, lastSequence);
    }
}
