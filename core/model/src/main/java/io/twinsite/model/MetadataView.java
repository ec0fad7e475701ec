package io.twinsite.model;

import org.jspecify.annotations.Nullable;

/** Reusable {@link Metadata}, through which a write reads and builds its metadata without allocating. */
public final class MetadataView implements Metadata {
    private static final byte[] NO_BYTES = {};

    // The site and the common attributes are primitives, because storing a reference in a long-lived object costs a
    // write barrier.
    private long timestamp;
    private boolean isWest;
    private long eastTimestamp;
    private long westTimestamp;
    private boolean isDeleted;
    private long cas;
    private long changeSequence;
    private boolean inheritsAttributes;
    private byte[] attributeBuffer = NO_BYTES;
    private int attributeBytes;

    /** The object that owns {@link #attributeBuffer}, if there is one. */
    private @Nullable Attributes attributes;

    public MetadataView copyFrom(Metadata source) {
        setVersion(source.timestamp(), source.site());
        setVector(source.getVectorEntry(Site.EAST), source.getVectorEntry(Site.WEST));
        setState(source.deleted(), source.cas(), source.changeSequence());
        setLocalAttributes(source.localAttributes());
        return this;
    }

    /** Copies the metadata of {@code record}. Allocates only for local attributes. */
    public MetadataView copyFrom(RecordView record) {
        setVersion(record.getTimestamp(), record.getSite());
        setVector(record.getVectorEntry(Site.EAST), record.getVectorEntry(Site.WEST));
        setState(record.isDeleted(), record.getCas(), record.getChangeSequence());
        setLocalAttributes(record.decodeLocalAttributes());
        return this;
    }

    public void setVersion(long newTimestamp, Site site) {
        timestamp = newTimestamp;
        isWest = site == Site.WEST;
    }

    public void setVector(long east, long west) {
        eastTimestamp = east;
        westTimestamp = west;
    }

    /** Sets the version, and the vector to that of {@code previous} {@linkplain VersionVector#withVersion with} it. */
    public void setSuccessorVersion(Metadata previous, long newTimestamp, Site site) {
        setVersion(newTimestamp, site);
        setVector(
                isWest ? previous.getVectorEntry(Site.EAST) : newTimestamp,
                isWest ? newTimestamp : previous.getVectorEntry(Site.WEST));
    }

    public void setState(boolean newIsDeleted, long newCas, long newChangeSequence) {
        isDeleted = newIsDeleted;
        cas = newCas;
        changeSequence = newChangeSequence;
    }

    public void setLocalAttributes(Attributes newAttributes) {
        inheritsAttributes = newAttributes.isInherited();
        if (newAttributes.getSizeBytes() > 0) {
            attributes = newAttributes;
            attributeBuffer = newAttributes.getEncoding();
        } else if (attributeBytes > 0) {
            attributes = null;
            attributeBuffer = NO_BYTES;
        }
        attributeBytes = newAttributes.getSizeBytes();
    }

    /** Views the result of {@link Attributes#writeWithAttribute}, which must not change while the view is in use. */
    public void wrapLocalAttributes(ByteWriter encoding) {
        inheritsAttributes = false;
        attributes = null;
        if (attributeBuffer != encoding.getBuffer()) {
            attributeBuffer = encoding.getBuffer();
        }
        attributeBytes = encoding.getSize();
    }

    @Override
    public long timestamp() {
        return timestamp;
    }

    @Override
    public Site site() {
        return isWest ? Site.WEST : Site.EAST;
    }

    @Override
    public long getVectorEntry(Site entrySite) {
        return entrySite == Site.EAST ? eastTimestamp : westTimestamp;
    }

    /** The compiler removes the allocation unless the caller keeps the result. */
    @Override
    public Version version() {
        return new Version(timestamp, site());
    }

    /** The compiler removes the allocation unless the caller keeps the result. */
    @Override
    public VersionVector vector() {
        return new VersionVector(eastTimestamp, westTimestamp);
    }

    @Override
    public boolean deleted() {
        return isDeleted;
    }

    @Override
    public long cas() {
        return cas;
    }

    @Override
    public long changeSequence() {
        return changeSequence;
    }

    @Override
    public boolean inheritsAttributes() {
        return inheritsAttributes;
    }

    @Override
    public Attributes localAttributes() {
        if (inheritsAttributes) {
            return Attributes.INHERITED;
        }
        return attributes != null ? attributes : Attributes.copyOf(attributeBuffer, 0, attributeBytes);
    }

    @Override
    public int getLocalAttributeBytes() {
        return attributeBytes;
    }

    @Override
    public void writeLocalAttributes(ByteWriter writer) {
        writer.writeBytes(attributeBuffer, 0, attributeBytes);
    }

    @Override
    public DocumentMetadata toMetadata() {
        return new DocumentMetadata(version(), vector(), isDeleted, cas, changeSequence, localAttributes());
    }
}
