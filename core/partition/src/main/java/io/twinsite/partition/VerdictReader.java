package io.twinsite.partition;

import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.StreamOffer;
import io.twinsite.model.Version;
import io.twinsite.partition.api.PartitionQueries;
import io.twinsite.partition.api.Verdict;
import io.twinsite.partition.conflict.ConflictReader;
import io.twinsite.partition.conflict.VerdictFloors;
import io.twinsite.partition.lock.LockRecord;
import io.twinsite.partition.state.AppliedState;
import io.twinsite.partition.state.HeaderField;
import io.twinsite.partition.state.PartitionHeader;
import java.util.Objects;

/** Infers verdicts from one replica's committed state: a resolved write without a conflict record was applied. */
final class VerdictReader {
    private final AppliedState state;
    private final PartitionHeader header;
    private final ConflictReader conflicts;

    VerdictReader(AppliedState state) {
        this.state = state;
        this.header = state.getHeader();
        this.conflicts = new ConflictReader(state);
    }

    /** See {@link PartitionQueries#findVerdict}. */
    Verdict findVerdict(Key key, Version version, long sourceSequence) {
        Verdict recordedVerdict = conflicts.findRecordedVerdict(key, version);
        if (recordedVerdict != null) {
            return recordedVerdict;
        }
        // During a snapshot import the applied index is 0, and a document may be present before its conflict records.
        if (state.getStorage().getAppliedIndex() == 0 || !isResolved(key, version, sourceSequence)) {
            return Verdict.PENDING;
        }
        return isVerdictErased(key, version) ? Verdict.UNKNOWN : Verdict.APPLIED;
    }

    /** See {@link PartitionQueries#findLocalVerdict}. */
    Verdict findLocalVerdict(Key key, Version version) {
        Verdict recordedVerdict = conflicts.findRecordedVerdict(key, version);
        if (recordedVerdict != null) {
            return recordedVerdict;
        }
        if (!mayHaveIssued(key, version)) {
            return Verdict.NOT_ISSUED;
        }
        return isVerdictErased(key, version) ? Verdict.UNKNOWN : Verdict.PENDING;
    }

    /** See {@link PartitionQueries#isVersionRetained}. */
    boolean isVersionRetained(Key key, Version version) {
        return getMetadata(key).vector().getEntry(version.site()) == version.timestamp()
                || state.getChangeFeed().containsVersion(key, version);
    }

    private boolean isVerdictErased(Key key, Version version) {
        // The floors are final only when the merge has ended.
        boolean isRecovering = header.getValue(HeaderField.RECOVERY_STATE).hasLostHistory();
        return (isRecovering || VerdictFloors.isBelowFloor(state, key, version))
                && !getMetadata(key).version().equals(version);
    }

    // A site's own vector entry covers all its writes to the key since the last tombstone purge.
    private boolean mayHaveIssued(Key key, Version version) {
        long lastTimestamp = getMetadata(key).vector().getEntry(version.site());
        return version.timestamp() > 0
                && version.timestamp() <= Math.max(lastTimestamp, header.getValue(HeaderField.PURGE_FLOOR));
    }

    private boolean isResolved(Key key, Version version, long sourceSequence) {
        var metadata = getMetadata(key);
        if (metadata.vector().coversVersion(version)) {
            // After the source went backward, the entry may come from a write that it forgot.
            return header.getValue(HeaderField.INBOUND_STREAM_ID) == StreamOffer.INITIAL_STREAM_ID
                    || isResolvedThrough(key, sourceSequence);
        }
        // A tombstone purge erases vector entries, but only of writes below the purge floor or the current version.
        long erasedTimestamp = Math.max(
                header.getValue(HeaderField.PURGE_FLOOR), metadata.version().timestamp());
        return version.timestamp() <= erasedTimestamp && isResolvedThrough(key, sourceSequence);
    }

    private boolean isResolvedThrough(Key key, long sourceSequence) {
        return header.getValue(HeaderField.CHECKPOINT) >= sourceSequence
                && LockRecord.readCommitted(state, key).getReplicatedWriteCount() == 0;
    }

    private DocumentMetadata getMetadata(Key key) {
        return Objects.requireNonNullElse(state.getStorage().getDocuments().getMetadata(key), DocumentMetadata.ABSENT);
    }
}
