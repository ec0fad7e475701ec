package io.twinsite.model;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A reusable view of a {@link Mutation} whose key and content are ranges of arrays. A method that receives a view must not
 * keep it or its arrays; it keeps the result of {@link #toMutation} instead.
 */
public final class MutationView {
    private static final byte[] NO_BYTES = {};

    private final ContentView content = new ContentView();
    private final MetadataLookup targetLookup = new MetadataLookup();

    // The kind and the site are primitives, because storing a reference in a long-lived object costs a write barrier.
    private long sequence;
    private int kindCode;
    private CollectionName collection = CollectionName.DEFAULT;
    private byte[] keyBuffer = NO_BYTES;
    private int keyOffset;
    private int keyLength;
    private long timestamp;
    private boolean isWest;
    private long eastTimestamp;
    private long westTimestamp;
    private long createdMillis;

    private @Nullable Key key;
    private @Nullable Mutation mutation;

    public static MutationView of(Mutation mutation) {
        return new MutationView().wrap(mutation);
    }

    public MutationView wrap(Mutation source) {
        wrapFields(source.sequence(), source.kind(), source.key(), source.version(), source.vector());
        content.wrap(source.content());
        createdMillis = source.createdMillis();
        mutation = source;
        return this;
    }

    /** Views the result of {@link Mutation#writeTo} at the position of {@code reader}, and advances past it. */
    public MutationView wrap(ByteReader reader) {
        key = null;
        mutation = null;
        targetLookup.clear();
        sequence = reader.readVarLong();
        kindCode = Mutation.Kind.fromCode(reader.readByte()).getCode();
        setCollection(Key.readCollection(reader));
        keyLength = Key.requireValidLength(reader.readVarInt());
        keyOffset = reader.skipBytes(keyLength);
        keyBuffer = reader.getBuffer();
        timestamp = reader.readLong();
        isWest = Site.fromId(reader.readByte()) == Site.WEST;
        eastTimestamp = reader.readLong();
        westTimestamp = reader.readLong();
        content.wrap(reader);
        createdMillis = reader.readVarLong();
        return this;
    }

    /** Views a mutation without a creation time. Its content is empty until the caller sets {@link #getContent}. */
    public MutationView wrapFields(
            long newSequence, Mutation.Kind kind, Key newKey, Version version, VersionVector vector) {
        key = newKey;
        mutation = null;
        targetLookup.clear();
        sequence = newSequence;
        kindCode = kind.getCode();
        setCollection(newKey.getCollection());
        keyBuffer = newKey.getBytes();
        keyOffset = 0;
        keyLength = keyBuffer.length;
        timestamp = version.timestamp();
        isWest = version.site() == Site.WEST;
        eastTimestamp = vector.east();
        westTimestamp = vector.west();
        content.clear();
        createdMillis = 0;
        return this;
    }

    /** Releases the arrays. The view has no valid kind afterwards, so that a later use fails. */
    public void clear() {
        key = null;
        mutation = null;
        targetLookup.clear();
        kindCode = 0;
        keyBuffer = NO_BYTES;
        content.clear();
    }

    public long getSequence() {
        return sequence;
    }

    public Mutation.Kind getKind() {
        return Mutation.Kind.fromCode(kindCode);
    }

    /** See {@link Mutation#isSessionDictionary}. */
    public boolean isSessionDictionary() {
        return Mutation.isSessionDictionary(sequence, getKind());
    }

    public CollectionName getCollection() {
        return collection;
    }

    private void setCollection(CollectionName newCollection) {
        if (!collection.equals(newCollection)) {
            collection = newCollection;
        }
    }

    public byte[] getKeyBuffer() {
        return keyBuffer;
    }

    public int getKeyOffset() {
        return keyOffset;
    }

    public int getKeyLength() {
        return keyLength;
    }

    /** Allocates at most once per mutation. */
    public Key getKey() {
        if (key == null) {
            key = new Key(collection, Arrays.copyOfRange(keyBuffer, keyOffset, keyOffset + keyLength));
        }
        return key;
    }

    public long getTimestamp() {
        return timestamp;
    }

    public Site getSite() {
        return isWest ? Site.WEST : Site.EAST;
    }

    /** The compiler removes the allocation unless the caller keeps the result. */
    public Version getVersion() {
        return new Version(timestamp, getSite());
    }

    /** The compiler removes the allocation unless the caller keeps the result. */
    public VersionVector getVector() {
        return new VersionVector(eastTimestamp, westTimestamp);
    }

    /** See {@link Resolution#resolveWrite}. Each object has one allocation site here, so the compiler removes them all. */
    public Resolution resolveAgainst(Metadata target) {
        return Resolution.resolveWrite(
                getVersion(),
                getVector(),
                new Version(target.timestamp(), target.site()),
                new VersionVector(target.getVectorEntry(Site.EAST), target.getVectorEntry(Site.WEST)));
    }

    /** Returns a view that changes with this one. */
    public ContentView getContent() {
        return content;
    }

    /** Returns a slot for the target store, which is empty in each new mutation. */
    public MetadataLookup getTargetLookup() {
        return targetLookup;
    }

    /** Returns the {@link Mutation#getSizeBytes} of the mutation. */
    public int getSizeBytes() {
        return Mutation.getSizeBytes(collection.getSizeBytes() + keyLength, content.getSizeBytes());
    }

    /** Returns an object that outlives the view. Copies the content at most once per mutation. */
    public Mutation toMutation() {
        if (mutation == null) {
            mutation = new Mutation(
                    sequence, getKind(), getKey(), getVersion(), getVector(), content.decodeContent(), createdMillis);
        }
        return mutation;
    }
}
