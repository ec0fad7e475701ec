package io.twinsite.partition.proposal;

import io.twinsite.model.Attributes;
import io.twinsite.model.Document;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.partition.state.Effect;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An entry is applied atomically, so only its last write to a document needs to carry the local attributes. */
final class SupersededAttributes {
    private SupersededAttributes() {}

    /** Removes the local attributes of {@code key} that a later one of {@code effects} replaces, and returns their size. */
    static int omitAttributes(List<Effect> effects, Key key) {
        boolean isSuperseded = false;
        int omittedBytes = 0;
        for (int index = effects.size() - 1; index >= 0; index--) {
            Effect effect = effects.get(index);
            DocumentMetadata metadata = findMetadata(effect, key);
            if (metadata == null || metadata.inheritsAttributes()) {
                continue;
            }
            if (isSuperseded) {
                omittedBytes += metadata.localAttributes().getSizeBytes();
                effects.set(index, replaceMetadata(effect, key, metadata.withLocalAttributes(Attributes.EMPTY)));
            }
            isSuperseded = true;
        }
        return omittedBytes;
    }

    private static @Nullable DocumentMetadata findMetadata(Effect effect, Key key) {
        return switch (effect) {
            case Effect.LocalWrite write
            when write.document().key().equals(key) -> write.document().metadata();
            case Effect.ReplicatedWrite write
            when write.document().key().equals(key) -> write.document().metadata();
            case Effect.PutMetadata put when put.key().equals(key) -> put.metadata();
            default -> null;
        };
    }

    private static Effect replaceMetadata(Effect effect, Key key, DocumentMetadata metadata) {
        return switch (effect) {
            case Effect.LocalWrite write ->
                new Effect.LocalWrite(
                        new Document(key, metadata, write.document().content()),
                        write.sequence(),
                        write.createdMillis());
            case Effect.ReplicatedWrite write ->
                new Effect.ReplicatedWrite(
                        new Document(key, metadata, write.document().content()));
            case Effect.PutMetadata put -> new Effect.PutMetadata(key, metadata, put.isImport());
            default -> throw new IllegalArgumentException("the effect writes no document: effect=" + effect);
        };
    }
}
