package io.twinsite.storage.index;

import io.twinsite.storage.segment.Location;

/** The mutable counterpart of {@link IndexEntry}, which lets writes, compaction and recovery allocate nothing. */
final class IndexChange {
    final VersionState versionState = new VersionState();
    long position;
    long fingerprint;
    long metadataLocation;
    long contentLocation;
    boolean inheritsAttributes;

    /** See {@link ExpiryTable}. */
    int expirySeconds;

    /** Sets the key and the locations, and makes the version state unknown. */
    IndexChange setEntry(long newPosition, long newFingerprint, long newMetadataLocation, long taggedLocation) {
        position = newPosition;
        fingerprint = newFingerprint;
        metadataLocation = newMetadataLocation;
        contentLocation = Location.removeTag(taggedLocation);
        inheritsAttributes = Location.hasTag(taggedLocation);
        expirySeconds = ExpiryTable.NONE;
        versionState.clear();
        return this;
    }

    long getTaggedLocation() {
        return inheritsAttributes ? Location.addTag(contentLocation) : contentLocation;
    }

    boolean isRemoval() {
        return metadataLocation == Location.NONE;
    }
}
