package io.twinsite.recovery.resync;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.Content;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.Mutation;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.replication.MergeState;
import io.twinsite.partition.state.HeaderField;
import io.twinsite.partition.state.Table;
import io.twinsite.scheduler.WorkQueue;
import io.twinsite.storage.PendingLoads;
import org.jspecify.annotations.Nullable;

/**
 * Finds the versions that a peer which went backward replaces without having seen them, and streams them to that peer.
 * The peer records them, because only it knows where its history ends and which of them it has already recorded.
 *
 * <p>A write's vector covers every earlier version of its own site, even a forgotten one. So the versions that arrive
 * under the peer's new stream ID are listed in a table until the merge ends, and any other may be forgotten.
 */
public final class DisplacedVersions {
    private static final int ROWS_PER_BATCH = 128;
    private static final byte[] FIRST_KEY = {};

    private final LeaderState state;
    private final MergeState merge;
    private final PendingLoads loads = new PendingLoads();
    private byte[] removalCursor = FIRST_KEY;

    public DisplacedVersions(LeaderState state, MergeState merge) {
        this.state = state;
        this.merge = merge;
    }

    /** Lists an arriving write if its site made it before it had applied this site's documents. */
    public void registerArrival(Mutation entry) {
        if (merge.isPeerIncomplete() && entry.kind().isWrite()) {
            putRow(entry.key(), entry.version());
        }
    }

    /** Unlists {@code write}, because the peer had given its version to another write, which it does not hold. */
    public void unregisterArrival(Mutation write) {
        if (isFromIncompletePeer(write)) {
            state.deleteRecord(Table.MERGE_VERSIONS, encodeRowKey(write.key(), write.version()));
        }
    }

    /** Returns whether {@link #registerArrival} listed {@code write}, which may have waited in a queue since. */
    public boolean isFromIncompletePeer(Mutation write) {
        return merge.isMerging()
                && state.getRecord(Table.MERGE_VERSIONS, encodeRowKey(write.key(), write.version())) != null;
    }

    /** Streams {@code current}, which {@code survivor} is about to replace, unless the peer is known to hold it. */
    public void sendIfUnseen(Mutation survivor, DocumentMetadata current) {
        Key key = survivor.key();
        Version version = current.version();
        boolean isSeen = version.equals(Version.NONE) || hasSeen(survivor, version) || isKnownToPeer(key, version);
        if (!isSeen) {
            sendVersion(key, version, current.vector(), current.deleted(), state.findContent(key));
        }
    }

    /** Streams a dropped document or write of the peer back to it, unless that write has had a verdict here. */
    public void sendBack(Mutation entry) {
        if (!isKnownToPeer(entry.key(), entry.version())) {
            sendVersion(
                    entry.key(),
                    entry.version(),
                    entry.vector(),
                    entry.kind().isTombstone(),
                    entry.kind() == Mutation.Kind.MERGE_LOST || entry.kind().isBodyOmitted() ? null : entry.content());
        }
    }

    /** Removes a batch of the committed rows, and returns whether more may follow. */
    boolean removeRows(WorkQueue queue) {
        var table = state.getCommitted().getTable(Table.MERGE_VERSIONS);
        var rows = loads.tryRead(
                state.getContext().getStorage(),
                () -> table.scanRecords(removalCursor, null, ROWS_PER_BATCH, Integer.MAX_VALUE));
        if (rows == null) {
            return true;
        }
        for (var row : rows) {
            state.deleteRecord(Table.MERGE_VERSIONS, row.key());
            queue.consumeBudget(row.key().length);
        }
        removalCursor = rows.isEmpty() ? FIRST_KEY : rows.getLast().getSuccessorKey();
        return !rows.isEmpty();
    }

    private void sendVersion(
            Key key, Version version, VersionVector vector, boolean isDeleted, @Nullable Content content) {
        var liveKind = content == null ? Mutation.Kind.DISPLACED_LOST : Mutation.Kind.DISPLACED_DOCUMENT;
        var kind = isDeleted ? Mutation.Kind.DISPLACED_TOMBSTONE : liveKind;
        state.appendMutation(kind, key, version, vector, content == null ? Content.EMPTY : content);
        state.chargeCopiedContent(content == null ? 0 : content.getSizeBytes());
        putRow(key, version);
    }

    // After a fork, a higher vector entry may come from the other history, and this side's scan may have raised the
    // vector
    // of a scan entry. Only the version's own site knows of a fork, so it judges the rest.
    private boolean hasSeen(Mutation survivor, Version version) {
        if (version.site() == survivor.version().site()) {
            return false;
        }
        if (version.site() == state.getContext().getSite() && !merge.mayHaveForked()) {
            return survivor.vector().coversVersion(version);
        }
        return survivor.kind().isWrite() && survivor.vector().getEntry(version.site()) == version.timestamp();
    }

    // A row of an earlier stream does not count: the peer has gone backward again since.
    private boolean isKnownToPeer(Key key, Version version) {
        byte[] value = state.getRecord(Table.MERGE_VERSIONS, encodeRowKey(key, version));
        return value != null && new ByteReader(value).readLong() == state.getValue(HeaderField.INBOUND_STREAM_ID);
    }

    private void putRow(Key key, Version version) {
        var value = new ByteWriter();
        value.writeLong(state.getValue(HeaderField.INBOUND_STREAM_ID));
        state.putRecord(Table.MERGE_VERSIONS, encodeRowKey(key, version), value.toByteArray());
    }

    private static byte[] encodeRowKey(Key key, Version version) {
        var writer = new ByteWriter();
        key.writeTo(writer);
        version.writeTo(writer);
        return writer.toByteArray();
    }
}
