package io.twinsite.partition.dictionary;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.twinsite.model.Content;
import io.twinsite.partition.compression.BodyCompressor;
import io.twinsite.partition.compression.BodyDictionary;
import io.twinsite.partition.state.Effect;
import io.twinsite.partition.state.Table;
import java.util.function.Predicate;

/** Creates predicates that accept the ID of every dictionary that some data needs. */
final class DictionaryReferences {
    private DictionaryReferences() {}

    static Predicate<Long> ofEffect(Effect effect) {
        return switch (effect) {
            case Effect.AppendMutation append -> ofContent(append.mutation().content());
            case Effect.ReplaceMutation replace -> ofContent(replace.mutation().content());
            case Effect.DeleteRange _ -> _ -> false;
            case Effect.SetRecord set ->
                set.value() == null || set.tableId() == Table.DICTIONARIES.getId() ? _ -> false : ofRecord(set.value());
        };
    }

    static Predicate<Long> ofContent(Content content) {
        return content.encoding() != BodyCompressor.ENCODING
                ? _ -> false
                : id -> id == BodyCompressor.readDictionaryId(content.body());
    }

    /**
     * Every table stores a body verbatim, and a compressed one starts with its dictionary's ID. Searching for those bytes
     * needs no table's format, and a false match only retains a dictionary.
     */
    static Predicate<Long> ofRecord(byte[] value) {
        var text = new String(value, ISO_8859_1);
        return id -> text.contains(new String(BodyDictionary.encodeRecordKey(id), ISO_8859_1));
    }
}
