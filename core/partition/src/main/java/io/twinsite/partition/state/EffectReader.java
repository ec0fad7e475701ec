package io.twinsite.partition.state;

import io.twinsite.model.ByteReader;
import io.twinsite.model.MalformedDataException;
import io.twinsite.model.RecordView;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads the effects of an entry one at a time. A {@link DocumentEffect} allocates nothing. */
public final class EffectReader {
    private final ByteReader reader;
    private @Nullable Effect effect;
    private long sequence;
    private long createdMillis;

    /** {@code reader} is at the first effect, and ends with the last. */
    public EffectReader(ByteReader reader) {
        this.reader = reader;
    }

    public boolean hasNext() {
        return reader.hasRemaining();
    }

    /** Returns the offset of the next effect. */
    public int getOffset() {
        return reader.getPosition();
    }

    /** Wraps {@code record} around the record of the next effect, or returns null if that is for {@link #getEffect}. */
    public @Nullable DocumentEffect readNext(RecordView record) {
        int code = reader.readByte();
        var documentEffect = DocumentEffect.findByCode(code);
        if (documentEffect == null) {
            effect = EntryCodec.readEffect(code, reader);
            return null;
        }
        if (record.wrap(reader).hasContent() != documentEffect.hasContent()) {
            throw new MalformedDataException("the record lacks content or must have none: effect=" + documentEffect);
        }
        if (documentEffect == DocumentEffect.LOCAL_WRITE) {
            sequence = reader.readVarLong();
            createdMillis = reader.readVarLong();
        }
        return documentEffect;
    }

    /** Returns the last effect that changed no document. */
    public Effect getEffect() {
        return Objects.requireNonNull(effect);
    }

    /** Like {@link #getEffect}, and releases the effect. */
    Effect takeEffect() {
        Effect takenEffect = getEffect();
        effect = null;
        return takenEffect;
    }

    /** Returns the stream sequence of the last local write. */
    public long getSequence() {
        return sequence;
    }

    /** Returns the {@link io.twinsite.model.Mutation#createdMillis} of the last local write. */
    public long getCreatedMillis() {
        return createdMillis;
    }
}
