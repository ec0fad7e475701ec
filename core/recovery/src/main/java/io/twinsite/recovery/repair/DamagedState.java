package io.twinsite.recovery.repair;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinsite.partition.conflict.ConflictSalvage;
import io.twinsite.partition.state.AppliedState;
import io.twinsite.partition.state.EntryCodec;
import io.twinsite.partition.state.HeaderField;
import io.twinsite.partition.state.PartitionHeader;
import io.twinsite.partition.state.Table;
import io.twinsite.raft.GroupStatus.RetainedState;
import io.twinsite.raft.LossAcceptance;
import io.twinsite.storage.KeyRange;
import io.twinsite.storage.RangeRepair;
import io.twinsite.storage.keyvalue.KeySpace;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What remains of a replica's state after its storage has lost key ranges. */
public record DamagedState(AppliedState state) {
    private static final int MAX_LISTED_LOSSES = 20;
    private static final String WINNER_LOSS = "the winner's body in some conflict records";

    /** The tables whose keys begin with a document key. Of the others, only the conflict log has client data. */
    private static final Map<Integer, String> CONTENT_BY_TABLE_ID = Map.of(
            Table.CONFLICTS.getId(),
            "conflict records",
            Table.LOCKS.getId(),
            "locks",
            Table.QUEUES.getId(),
            "queued writes");

    public RangeRepair getRepair() {
        return state.getStorage().getRangeRepair();
    }

    /** Continues from the last completely applied entry. */
    public void resumeState() {
        getRepair().resumeState();
        state.reloadHeader();
    }

    /** Returns null if a forced recovery cannot keep the state, or need not change it. */
    public @Nullable LossAcceptance startLossAcceptance() {
        return isMarkedDamaged() && canKeepState() ? new StateReconciliation(state) : null;
    }

    /** Names what a forced recovery from this state would lose, or returns null if the storage is not damaged. */
    public @Nullable RetainedState describeState(boolean isRepairRunning) {
        if (!isMarkedDamaged()) {
            return null;
        }
        if (!canKeepState()) {
            return new RetainedState(
                    0,
                    isRepairRunning,
                    List.of("all data, because the header, the document index or a compression dictionary is damaged"));
        }
        var header = new PartitionHeader();
        byte[] encodedHeader = getRepair().getResumableHeader();
        if (encodedHeader.length > 0) {
            var _ = EntryCodec.readHeader(encodedHeader, header);
        }
        var losses = new ArrayList<String>();
        for (KeyRange range : getRepair().listLostRanges()) {
            int spaceId = KeySpace.getSpaceId(range.fromKey());
            String content = CONTENT_BY_TABLE_ID.get(spaceId);
            if (spaceId == KeySpace.MUTATIONS) {
                losses.add("unshipped writes from sequence %d to %d, except those that are a document's current version"
                        .formatted(KeySpace.getNumber(range.fromKey()), KeySpace.getNumber(range.toKey()) - 1));
            } else if (spaceId == Table.CONFLICT_RECORDS.getId()) {
                losses.add(describeLostConflicts(range, header.getValue(HeaderField.CONFLICTS_LOST)));
            } else if ((spaceId == Table.CONFLICT_WINNERS.getId() || spaceId == Table.CONFLICT_COPIES.getId())
                    && !losses.contains(WINNER_LOSS)) {
                losses.add(WINNER_LOSS);
            } else if (content != null
                    && (spaceId != Table.CONFLICTS.getId() || ConflictSalvage.mayIdIndexHoldRecords(header))) {
                losses.add("%s from %s to %s"
                        .formatted(
                                content,
                                describeBound(range.fromKey(), "the first key"),
                                describeBound(range.toKey(), "the last key")));
            }
        }
        if (losses.size() > MAX_LISTED_LOSSES) {
            int omittedCount = losses.size() - MAX_LISTED_LOSSES;
            losses.subList(MAX_LISTED_LOSSES, losses.size()).clear();
            losses.add("%d more ranges".formatted(omittedCount));
        }
        return new RetainedState(getRepair().getResumableIndex(), isRepairRunning, losses);
    }

    private boolean isMarkedDamaged() {
        return state.getContext().getStorage().getDamagedPartitions().containsKey(state.getPartition());
    }

    private boolean canKeepState() {
        return getRepair().getResumableIndex() > 0
                && getRepair().listLostRanges().stream()
                        .noneMatch(range -> KeySpace.getSpaceId(range.fromKey()) == Table.DICTIONARIES.getId());
    }

    private static String describeLostConflicts(KeyRange range, long lastSequence) {
        long endSequence = lastSequence + 1;
        if (KeySpace.getSpaceId(range.toKey()) == Table.CONFLICT_RECORDS.getId()) {
            endSequence = Math.min(endSequence, findSequenceFrom(range.toKey()));
        }
        return "conflict records from sequence %d to %d"
                .formatted(Math.max(1, findSequenceFrom(range.fromKey())), endSequence - 1);
    }

    // A bound may be shorter than a row's key, or follow one.
    private static long findSequenceFrom(byte[] storeKey) {
        byte[] suffix = KeySpace.getSuffix(storeKey);
        long sequence = ByteBuffer.wrap(Arrays.copyOf(suffix, Long.BYTES)).getLong();
        return sequence < 0 || sequence == Long.MAX_VALUE
                ? Long.MAX_VALUE
                : sequence + (suffix.length > Long.BYTES ? 1 : 0);
    }

    // A queue's key has a length before the document key, and both its and a conflict's have a zero byte after it.
    private static String describeBound(byte[] storeKey, String unboundedText) {
        byte[] suffix = KeySpace.getSuffix(storeKey);
        if (suffix.length == 0) {
            return unboundedText;
        }
        int lengthBytes = suffix[0] < 0 ? Math.min(2, suffix.length) : 1;
        int offset = KeySpace.getSpaceId(storeKey) == Table.QUEUES.getId() ? lengthBytes : 0;
        return "key " + new String(suffix, offset, suffix.length - offset, UTF_8).split("\0", 2)[0];
    }
}
