package io.twinsite.protocol.config;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** What a user may do. Each role includes those below it. */
public enum Role {
    /** Everything, including purge, restore, rewind and recovery. */
    ADMIN,
    /** Writes, deletes and locks documents. */
    APPLICATION,
    /** Changes only local attributes. */
    IMPORTER,
    /** Reads documents, conflicts and the change feed. */
    READ_ONLY,
    /** Reads status and metrics. */
    MONITOR;

    @JsonValue
    public String getName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
