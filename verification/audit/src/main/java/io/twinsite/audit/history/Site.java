package io.twinsite.audit.history;

import java.util.Locale;

/** The sites, in tie-break order. */
public enum Site {
    EAST,
    WEST;

    public static Site parseName(String name) {
        return valueOf(name.toUpperCase(Locale.ROOT));
    }

    public String getName() {
        return name().toLowerCase(Locale.ROOT);
    }

    public Site getPeer() {
        return this == EAST ? WEST : EAST;
    }
}
