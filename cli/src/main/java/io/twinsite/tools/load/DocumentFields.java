package io.twinsite.tools.load;

import org.jspecify.annotations.Nullable;

/**
 * The top-level fields that identify a record which is a whole document, as {@code cbexport} writes them.
 *
 * @param removesKey whether the exporter added the key's field, so that it is no part of the body. The other two never are
 */
public record DocumentFields(
        String keyField,
        boolean removesKey,
        @Nullable String scopeField,
        @Nullable String collectionField) {

    public DocumentFields {
        if (scopeField != null && collectionField == null) {
            throw new IllegalArgumentException("--scope-field needs --collection-field: scope_field=" + scopeField);
        }
        if (keyField.equals(scopeField)
                || keyField.equals(collectionField)
                || (scopeField != null && scopeField.equals(collectionField))) {
            throw new IllegalArgumentException(
                    "the fields must differ: key_field=%s, scope_field=%s, collection_field=%s"
                            .formatted(keyField, scopeField, collectionField));
        }
    }

    public static DocumentFields ofKey(String keyField) {
        return new DocumentFields(keyField, /* removesKey= */ false, null, null);
    }
}
