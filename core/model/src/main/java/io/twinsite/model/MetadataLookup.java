package io.twinsite.model;

import org.jspecify.annotations.Nullable;

/** What a store found for the key of one mutation, kept so that its prefetch, its read and its swap share one lookup. */
public final class MetadataLookup {
    private final MetadataView metadata = new MetadataView();

    /** The store that has found {@link #metadata}. */
    private @Nullable Object store;

    private long changeNumber;

    /** Discards the result, and returns the view that a store fills before it calls {@link #setResult}. */
    public MetadataView startLookup() {
        store = null;
        return metadata;
    }

    /** {@code newChangeNumber} lets {@code newStore} test later whether the document has changed. */
    public void setResult(Object newStore, long newChangeNumber) {
        store = newStore;
        changeNumber = newChangeNumber;
    }

    /** Returns null unless {@code expectedStore} has found metadata, which may be out of date. */
    public @Nullable Metadata findMetadata(Object expectedStore) {
        return store == expectedStore ? metadata : null;
    }

    public long getChangeNumber() {
        return changeNumber;
    }

    void clear() {
        store = null;
        metadata.setLocalAttributes(Attributes.EMPTY);
    }
}
