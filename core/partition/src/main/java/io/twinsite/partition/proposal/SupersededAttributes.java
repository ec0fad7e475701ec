package io.twinsite.partition.proposal;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.Key;
import io.twinsite.model.RecordView;
import io.twinsite.model.RecordWriter;
import io.twinsite.partition.state.DocumentEffect;
import io.twinsite.partition.state.EffectReader;
import org.jspecify.annotations.Nullable;

/** An entry is applied atomically, so only its last write to a document needs to carry the local attributes. */
final class SupersededAttributes {
    private static final int NO_OFFSET = -1;

    private final ByteWriter effects;
    private final Key key;
    private final RecordView record = new RecordView();

    // The effects in [firstOffset, lastOffset) are rewritten. The one at firstOffset has the number firstNumber.
    private int firstOffset = NO_OFFSET;
    private int lastOffset = NO_OFFSET;
    private long firstNumber;

    private SupersededAttributes(ByteWriter effects, Key key) {
        this.effects = effects;
        this.key = key;
    }

    /** Removes the local attributes of {@code key} that a later effect of {@code openEntry} replaces, and returns their size. */
    static int omitAttributes(PendingEntry openEntry, Key key, PendingDocuments documents) {
        var omission = new SupersededAttributes(openEntry.getEffects(), key);
        int oldBytes = openEntry.getEffects().getSize();
        omission.findEffects(documents.getNextNumber() - openEntry.documentEffectCount);
        if (omission.firstOffset != NO_OFFSET && omission.firstOffset < omission.lastOffset) {
            omission.rewriteEffects(documents);
        }
        return oldBytes - openEntry.getEffects().getSize();
    }

    private void findEffects(long entryNumber) {
        long number = entryNumber;
        for (var reader = openReader(0); reader.hasNext(); ) {
            int offset = reader.getOffset();
            var effect = reader.readNext(record);
            if (setsAttributes(effect)) {
                lastOffset = offset;
                if (firstOffset == NO_OFFSET && record.getLocalAttributeBytes() > 0) {
                    firstOffset = offset;
                    firstNumber = number;
                }
            }
            number += effect == null ? 0 : 1;
        }
    }

    private void rewriteEffects(PendingDocuments documents) {
        var rewritten = new ByteWriter();
        byte[] buffer = effects.getBuffer();
        long number = firstNumber;
        for (var reader = openReader(firstOffset); reader.hasNext(); ) {
            int offset = reader.getOffset();
            var effect = reader.readNext(record);
            if (effect != null) {
                documents.setOffset(number++, firstOffset + rewritten.getSize());
            }
            if (offset < lastOffset && setsAttributes(effect)) {
                rewritten.writeRaw(buffer, offset, record.getStartOffset() - offset);
                RecordWriter.writeMerged(rewritten, record, null, record.hasContent() ? record.getContent() : null);
                offset = record.getEndOffset();
            }
            rewritten.writeRaw(buffer, offset, reader.getOffset() - offset);
        }
        effects.truncateTo(firstOffset);
        effects.writeRaw(rewritten.getBuffer(), 0, rewritten.getSize());
    }

    private boolean setsAttributes(@Nullable DocumentEffect effect) {
        return effect != null
                && (effect.isWrite() || effect.keepsContent())
                && !record.inheritsAttributes()
                && record.hasKey(key);
    }

    private EffectReader openReader(int offset) {
        return new EffectReader(new ByteReader(effects.getBuffer(), offset, effects.getSize() - offset));
    }
}
