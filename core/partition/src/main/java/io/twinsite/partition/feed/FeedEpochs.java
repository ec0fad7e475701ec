package io.twinsite.partition.feed;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The points at which a feed may have started to issue sequences a second time. Each leadership that may have gone
 * backward starts an epoch with a random ID, and a cursor carries the ID of the epoch that issued its sequence. So a
 * restart keeps every cursor valid, and a restore expires exactly those beyond the copy.
 */
public final class FeedEpochs {
    /** The exclusive limit of an epoch's ID. */
    public static final long ID_LIMIT = 1 << 24;

    /** The cursors of older epochs expire. */
    private static final int MAX_EPOCH_COUNT = 64;

    private final TreeMap<Long, Long> idsByStartSequence = new TreeMap<>();

    /** The epochs that issued no sequence. A DCP client holds the ID of the latest epoch, whatever its sequence. */
    private final Deque<Epoch> emptyEpochs = new ArrayDeque<>(0);

    record Epoch(long startSequence, long id) {}

    /** Starts an epoch that issues the sequences after {@code lastSequence}. */
    public void addEpoch(long lastSequence, long epochId) {
        Long replacedId = idsByStartSequence.put(lastSequence, epochId);
        if (replacedId != null) {
            emptyEpochs.addLast(new Epoch(lastSequence, replacedId));
        }
        if (idsByStartSequence.size() > MAX_EPOCH_COUNT) {
            idsByStartSequence.pollFirstEntry();
        }
        while (emptyEpochs.size() > MAX_EPOCH_COUNT
                || (!emptyEpochs.isEmpty() && emptyEpochs.getFirst().startSequence() < idsByStartSequence.firstKey())) {
            emptyEpochs.removeFirst();
        }
    }

    /** Returns the epochs from the oldest on. The time before the first one is epoch 0, unless others may have expired since. */
    List<Epoch> listEpochs() {
        List<Epoch> epochs = listStoredEpochs();
        if (idsByStartSequence.size() < MAX_EPOCH_COUNT) {
            epochs.addFirst(new Epoch(0, 0));
        }
        return epochs;
    }

    private List<Epoch> listStoredEpochs() {
        var epochs = new ArrayList<>(emptyEpochs);
        idsByStartSequence.forEach((sequence, epochId) -> epochs.add(new Epoch(sequence, epochId)));
        epochs.sort(Comparator.comparingLong(Epoch::startSequence));
        return epochs;
    }

    /** Returns the ID of the epoch that issues {@code sequence}, or 0. */
    long getEpochId(long sequence) {
        var epoch = idsByStartSequence.lowerEntry(sequence);
        return epoch == null ? 0 : epoch.getValue();
    }

    /** Returns the last sequence of the epoch that issues {@code sequence}, which is unlimited for the latest. */
    long getEpochEnd(long sequence) {
        return Objects.requireNonNullElse(idsByStartSequence.ceilingKey(sequence), Long.MAX_VALUE);
    }

    /** Replaces the epochs. A {@code reader} without remaining bytes holds none. */
    public void readFrom(ByteReader reader) {
        idsByStartSequence.clear();
        emptyEpochs.clear();
        for (int count = reader.hasRemaining() ? reader.readVarInt() : 0; count > 0; count--) {
            addEpoch(reader.readVarLong(), reader.readVarLong());
        }
    }

    public void writeTo(ByteWriter writer) {
        List<Epoch> epochs = listStoredEpochs();
        writer.writeVarLong(epochs.size());
        for (Epoch epoch : epochs) {
            writer.writeVarLong(epoch.startSequence());
            writer.writeVarLong(epoch.id());
        }
    }
}
