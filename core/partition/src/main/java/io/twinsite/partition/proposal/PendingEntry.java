package io.twinsite.partition.proposal;

import io.twinsite.model.ByteWriter;
import io.twinsite.model.RecordView;
import io.twinsite.partition.state.DocumentEffect;
import io.twinsite.partition.state.Effect;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An uncommitted entry. Its effects are encoded as they are added, and the header joins them when it is proposed. An
 * effect's offset counts from the first effect, so it stays valid.
 */
final class PendingEntry {
    private static final byte[] NO_PAYLOAD = {};

    final List<CommitListener> listeners = new ArrayList<>(2);
    final List<Effect.SetRecord> tableEffects = new ArrayList<>(0);

    /** What the entry is charged to the shard's memory. */
    long sizeBytes;

    /** Whether somebody waits for the commit. */
    boolean isUrgent;

    int documentEffectCount;
    int deletedRangeCount;

    /** One of the listeners. */
    @Nullable
    PreparedReplies preparedReplies;

    private @Nullable ByteWriter effects;
    private byte[] payload = NO_PAYLOAD;
    private int payloadBytes;
    private int headerBytes;

    /** The entry uses the empty {@code effects} until {@link #sealPayload} or {@link #releaseBytes}. */
    PendingEntry(ByteWriter effects) {
        this.effects = effects;
    }

    /** Requires that the entry is open. */
    ByteWriter getEffects() {
        return Objects.requireNonNull(effects);
    }

    /** Copies {@code header} and the effects to the start of {@code buffer}. */
    void sealPayload(ByteWriter header, byte[] buffer) {
        var source = getEffects();
        headerBytes = header.getSize();
        payloadBytes = headerBytes + source.getSize();
        payload = buffer;
        System.arraycopy(header.getBuffer(), 0, payload, 0, headerBytes);
        System.arraycopy(source.getBuffer(), 0, payload, headerBytes, source.getSize());
        effects = null;
    }

    /** Returns an array that starts with the {@link #getPayloadBytes} of the entry. */
    byte[] getPayload() {
        return payload;
    }

    int getPayloadBytes() {
        return payloadBytes;
    }

    /** Ends the use of the log's array. */
    void copyPayload() {
        payload = payload.clone();
    }

    /** Wraps {@code record} around the record of the effect at {@code offset}, and returns that effect. */
    DocumentEffect viewEffect(int offset, RecordView record) {
        byte[] buffer = effects == null ? payload : effects.getBuffer();
        var _ = record.wrap(buffer, headerBytes + offset + 1, effects == null ? payloadBytes : effects.getSize());
        return Objects.requireNonNull(DocumentEffect.findByCode(buffer[headerBytes + offset]));
    }

    /** Drops everything large, because {@link PendingDocuments} may refer to a finished entry for a while. */
    void releaseBytes() {
        effects = null;
        payload = NO_PAYLOAD;
        listeners.clear();
        preparedReplies = null;
        tableEffects.clear();
    }
}
