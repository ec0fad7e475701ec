package io.twinsite.storage.index;

import org.jspecify.annotations.Nullable;

/** What an import needs of an index entry besides its version state. Only a write of the key changes it. Reusable. */
public final class EntrySummary {
    int contentBytes;

    @Nullable
    String onlyAttributeName;

    /** Returns the rounded size of the key's content record, or 0 if it has none. */
    public int getContentBytes() {
        return contentBytes;
    }

    /** See {@link io.twinsite.storage.DocumentTable#isOnlyLocalAttribute}. */
    public boolean isOnlyLocalAttribute(String name) {
        return name.equals(onlyAttributeName);
    }
}
