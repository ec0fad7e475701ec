package io.twinsite.storage;

import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The applied state of one replica. Only the owning shard's thread may use it and the objects that it returns.
 *
 * <p>Reads see all earlier writes. After a crash the partition reopens as it was at one {@link #markApplied} call, no
 * older than {@link #getDurableIndex}. The document, log and table objects stay valid across {@link #clear} and imports.
 */
public interface PartitionStorage {
    /** The number of record tables. */
    int TABLE_COUNT = 16;

    /** Returns the partition, which every record of {@link #getDocuments} holds. */
    int getPartition();

    DocumentTable getDocuments();

    MutationLog getMutationLog();

    /** Returns the record table with {@code tableId} in [0, {@link #TABLE_COUNT}). */
    RecordTable getTable(int tableId);

    /** Stores a document whose content reads as damaged, and whose metadata does too if it is null. */
    void putLostDocument(Key key, @Nullable DocumentMetadata metadata);

    /** Marks an entry boundary: the state now reflects exactly the log entries up to {@code appliedIndex}. */
    void markApplied(long appliedIndex);

    /** Returns the last marked index, or 0 for an empty partition. */
    long getAppliedIndex();

    /** Returns the applied index of the last completed flush. The Raft log may be compacted up to it. */
    long getDurableIndex();

    /**
     * Registers the encoder of the state machine's header (counters, clock, checkpoint). To keep encoding off the write
     * path, it is called only when a flush, an export or {@link #getHeader} follows a {@link #markApplied}.
     */
    void setHeaderEncoder(HeaderEncoder encoder);

    /** Returns the header as of the applied index; zero bytes for an empty partition. */
    byte[] getHeader();

    /** Captures the whole partition as of the applied index. Call it between log entries. */
    default SnapshotExport openExport() {
        return openExport(Set.of(), () -> null);
    }

    /**
     * Like {@link #openExport()}, but a damaged document of {@code lostKeys} arrives damaged instead of ending the export.
     *
     * @param attachments state that the engine does not store, for the importing replica's {@link #setAttachmentListener}.
     *     It ends with null, and may throw {@link NotResidentException}
     */
    SnapshotExport openExport(Set<Key> lostKeys, Supplier<byte @Nullable []> attachments);

    /** Registers the receiver of an import's attachments, which arrive in order. */
    void setAttachmentListener(Consumer<byte[]> listener);

    /** Clears the partition and starts filling it from a snapshot. An unfinished import needs no cleanup. */
    SnapshotImport beginImport();

    /** Records, durably with the next flush, that the state is unusable until its repair, {@link #clear} or an import. */
    void markDamaged(String cause);

    RangeRepair getRangeRepair();

    /** Removes everything, and resets the applied and durable indexes to 0. */
    void clear();

    /** Requests a flush, and runs {@code onDurable} in a later tick, once every change made so far is durable. */
    void requestFlush(Runnable onDurable);

    /** Encodes the part of a state machine's applied state that it keeps in its own fields. */
    @FunctionalInterface
    interface HeaderEncoder {
        byte[] encodeHeader();
    }
}
