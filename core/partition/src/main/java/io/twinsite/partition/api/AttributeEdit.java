package io.twinsite.partition.api;

import io.twinsite.model.Attributes;

/**
 * One change to a document's attributes.
 *
 * @param path an attribute name, optionally followed by dot-separated field names; backticks quote a name with a dot
 * @param json the new value; ignored by {@code REMOVE}
 * @param createParents whether missing objects along {@code path} are created
 * @param expandMacro whether {@code json} is a macro; {@link #CAS_MACRO} is the only one
 */
public record AttributeEdit(Operation operation, String path, String json, boolean createParents, boolean expandMacro) {
    /** Expands to the document's new CAS as a JSON string: {@code 0x} and 16 little-endian hexadecimal digits. */
    public static final String CAS_MACRO = "\"${Mutation.CAS}\"";

    /** {@code INSERT} requires an absent path; {@code REPLACE} and {@code REMOVE} require an existing one. */
    public enum Operation {
        UPSERT,
        INSERT,
        REPLACE,
        REMOVE
    }

    /** Returns whether the edit changes a site-local attribute. */
    public boolean isLocal() {
        return Attributes.isLocalName(AttributePath.parse(path).getFirst());
    }

    /** Returns whether the edit changes a field inside its attribute. */
    public boolean isFieldEdit() {
        return AttributePath.parse(path).size() > 1;
    }

    public static AttributeEdit ofUpsert(String path, String json) {
        return new AttributeEdit(Operation.UPSERT, path, json, true, false);
    }

    public static AttributeEdit ofRemove(String path) {
        return new AttributeEdit(Operation.REMOVE, path, "", false, false);
    }
}
