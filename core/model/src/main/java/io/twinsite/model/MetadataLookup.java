package io.twinsite.model;

import org.jspecify.annotations.Nullable;

/** What a store found for the key of one mutation, kept so that its prefetch, its read and its swap share one lookup. */
public final class MetadataLookup {
    private @Nullable Object store;
    private @Nullable DocumentMetadata metadata;
    private long changeNumber;

    /** {@code newChangeNumber} lets {@code newStore} test later whether the document has changed. */
    public void setResult(Object newStore, @Nullable DocumentMetadata newMetadata, long newChangeNumber) {
        store = newStore;
        metadata = newMetadata;
        changeNumber = newChangeNumber;
    }

    /** Returns null unless {@code expectedStore} has found metadata, which may be out of date. */
    public @Nullable DocumentMetadata findMetadata(Object expectedStore) {
        return store == expectedStore ? metadata : null;
    }

    public long getChangeNumber() {
        return changeNumber;
    }

    void clear() {
        store = null;
        metadata = null;
    }
}
