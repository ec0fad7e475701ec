package io.twinsite.partition.api;

/**
 * One change inside a JSON body.
 *
 * @param path field names and array indexes, such as {@code stops[-1].dock}
 * @param json the new value, comma-separated values for an array, or a counter's delta; ignored by {@code REMOVE}
 * @param createParents whether missing objects along {@code path}, and a missing array at its end, are created
 */
public record BodyEdit(Operation operation, String path, byte[] json, boolean createParents) {
    /** The path of {@code ARRAY_INSERT} ends with an index; that of the other array operations names the array. */
    public enum Operation {
        UPSERT,
        INSERT,
        REPLACE,
        REMOVE,
        ARRAY_APPEND,
        ARRAY_PREPEND,
        ARRAY_INSERT,
        ARRAY_ADD_UNIQUE,
        COUNTER
    }
}
