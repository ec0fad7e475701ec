package io.twinsite.protocol.config;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** What a user may do. Every role may read. */
public enum Role {
    /** Everything, including purge, restore, rewind and recovery. */
    ADMIN,
    /** Writes, deletes and locks documents. */
    APPLICATION,
    /** Changes only local attributes. */
    IMPORTER,
    READ_ONLY;

    @JsonValue
    public String getName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
