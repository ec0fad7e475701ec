package io.twinsite.tools.load;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.CollectionName;
import io.twinsite.model.Content;
import io.twinsite.model.Key;
import io.twinsite.model.Limits;
import io.twinsite.protocol.config.Validation;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Parses a record that is a whole document. A bad field throws {@link IllegalArgumentException}. */
final class DocumentParser {
    private final JsonParser parser;
    private final byte[] text;
    private final DocumentFields fields;
    private final ByteWriter body = new ByteWriter(0);
    private int copiedOffset;
    private @Nullable Key key;
    private @Nullable String scope;
    private @Nullable String collection;

    /** {@code parser} is at the start of the object. */
    DocumentParser(JsonParser parser, byte[] text, DocumentFields fields) {
        this.parser = parser;
        this.text = text;
        this.fields = fields;
        this.copiedOffset = getTokenOffset();
    }

    /** The body keeps the bytes of the record, without the fields that the exporter added. */
    LoadRecord parseRecord(long lineNumber, CollectionName defaultCollection) throws IOException {
        boolean hasKeptField = false;
        String field = parser.nextFieldName();
        while (field != null) {
            int fieldOffset = getTokenOffset();
            parser.nextToken();
            boolean isRemoved = parseField(field);
            int valueEndOffset = isRemoved ? (int) parser.currentLocation().getByteOffset() : 0;
            field = parser.nextFieldName();
            if (isRemoved && hasKeptField) {
                removeRange(findPrecedingComma(fieldOffset), valueEndOffset);
            } else if (isRemoved) {
                removeRange(fieldOffset, field == null ? valueEndOffset : getTokenOffset());
            }
            hasKeptField |= !isRemoved;
        }
        removeRange(getTokenOffset() + 1, text.length);
        Validation.requireInRange("body_bytes", body.getSize(), 0, Limits.MAX_BODY_BYTES);
        return new LoadRecord(
                lineNumber,
                new Key(
                        selectCollection(defaultCollection),
                        requirePresent(key, fields.keyField()).getBytes()),
                Content.ofRaw(Content.JSON_FLAGS, body.toByteArray()));
    }

    /** Returns whether the body omits the field. */
    private boolean parseField(String field) throws IOException {
        if (field.equals(fields.keyField())) {
            requireFirst(key, field);
            key = RecordParser.parseKey(parser, field);
            return fields.removesKey();
        } else if (field.equals(fields.scopeField())) {
            requireFirst(scope, field);
            scope = parseName(field);
        } else if (field.equals(fields.collectionField())) {
            requireFirst(collection, field);
            collection = parseName(field);
        } else {
            parser.skipChildren();
            return false;
        }
        return true;
    }

    private String parseName(String field) throws IOException {
        if (!parser.hasToken(JsonToken.VALUE_STRING)) {
            throw new IllegalArgumentException(
                    "field \"%s\" must be a string: value=%.40s".formatted(field, parser.getText()));
        }
        return parser.getText();
    }

    private CollectionName selectCollection(CollectionName defaultCollection) {
        if (fields.collectionField() == null) {
            return defaultCollection;
        }
        return CollectionName.of(
                fields.scopeField() == null ? defaultCollection.getScope() : requirePresent(scope, fields.scopeField()),
                requirePresent(collection, fields.collectionField()));
    }

    private void removeRange(int startOffset, int endOffset) {
        body.writeRaw(text, copiedOffset, startOffset - copiedOffset);
        copiedOffset = endOffset;
    }

    private int findPrecedingComma(int offset) {
        int commaOffset = offset;
        while (text[commaOffset] != ',') {
            commaOffset--;
        }
        return commaOffset;
    }

    private int getTokenOffset() {
        return (int) parser.currentTokenLocation().getByteOffset();
    }

    private static void requireFirst(@Nullable Object earlierValue, String field) {
        if (earlierValue != null) {
            throw new IllegalArgumentException("repeated field \"%s\"".formatted(field));
        }
    }

    private static <T> T requirePresent(@Nullable T value, String field) {
        if (value == null) {
            throw new IllegalArgumentException("field \"%s\" is missing".formatted(field));
        }
        return value;
    }
}
