package io.twinsite.model;

import static io.twinsite.model.RecordFormat.FIXED_BYTES;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A reusable view of a record: a document, or only its key and metadata. Wrapping checks the structure, but no checksum.
 * Only {@link #getKey} and the decoding methods allocate. A method that receives a view must not keep it or its buffer.
 */
public final class RecordView {
    private static final byte[] NO_BYTES = {};
    private static final int VECTOR_BYTES = 2 * Long.BYTES;

    private final ByteReader reader = new ByteReader(NO_BYTES);
    private final ContentView content = new ContentView();
    private @Nullable Key key;

    private int startOffset;
    private int keyOffset;
    private int metadataOffset;
    private int stateOffset;
    private int attributePrefixOffset;
    private int localAttributesOffset;
    private int contentOffset;
    private int bodyOffset;
    private int bodyBytes;

    private int partition;
    private CollectionName collection = CollectionName.DEFAULT;
    private boolean isWest;
    private long timestamp;
    private long eastTimestamp;
    private long westTimestamp;
    private int state;
    private long cas;
    private long changeSequence;

    private int keyHash;
    private int keyScanHash;
    private boolean hasKeyHash;
    private boolean hasKeyScanHash;

    /** Views the record at the position of {@code source}, and advances past it. */
    public RecordView wrap(ByteReader source) {
        int offset = source.getPosition();
        source.skipBytes(wrap(source.getBuffer(), offset, offset + source.getRemainingBytes()) - offset);
        return this;
    }

    /** Views the record at {@code offset}, which must end by {@code limit}, and returns its end offset. */
    public int wrap(byte[] buffer, int offset, int limit) {
        wrapHead(buffer, offset, limit);
        if (bodyBytes > limit - bodyOffset) {
            throw new MalformedDataException("record body is truncated: bodyBytes=%d, remainingBytes=%d"
                    .formatted(bodyBytes, limit - bodyOffset));
        }
        return bodyOffset + bodyBytes;
    }

    /** Like {@link #wrap}, for a head whose body need not follow it in {@code buffer}. The body must not be read. */
    public RecordView wrapHead(byte[] buffer, int offset, int limit) {
        int headBytes = limit - offset < FIXED_BYTES ? 0 : RecordFormat.getHeadBytes(buffer, offset);
        if (headBytes < FIXED_BYTES || headBytes > limit - offset) {
            throw new MalformedDataException(
                    "record head is truncated: headBytes=%d, remainingBytes=%d".formatted(headBytes, limit - offset));
        }
        startOffset = offset;
        bodyOffset = offset + headBytes;
        bodyBytes = RecordFormat.getBodyBytes(buffer, offset);
        reader.wrap(buffer, offset + FIXED_BYTES, headBytes - FIXED_BYTES);
        readIdentity(buffer[offset + RecordFormat.FLAGS_OFFSET] & 0xFF);
        readMetadata();
        readContent(buffer);
        return this;
    }

    /** Releases the buffer. */
    public void clear() {
        reader.wrap(NO_BYTES, 0, 0);
        content.clear();
        key = null;
    }

    public boolean isEmpty() {
        return getBuffer().length == 0;
    }

    public byte[] getBuffer() {
        return reader.getBuffer();
    }

    /** Returns the offset of the record in {@link #getBuffer}. */
    public int getStartOffset() {
        return startOffset;
    }

    public int getEndOffset() {
        return bodyOffset + bodyBytes;
    }

    public int getHeadBytes() {
        return bodyOffset - startOffset;
    }

    public int getBodyBytes() {
        return bodyBytes;
    }

    public int getRecordBytes() {
        return getEndOffset() - startOffset;
    }

    /** Requires that the head's checksum is not bound to a location in a segment. */
    public boolean isHeadIntact() {
        byte[] buffer = getBuffer();
        return RecordFormat.getHeadChecksum(buffer, startOffset)
                == RecordFormat.computeHeadChecksum(buffer, startOffset, getHeadBytes());
    }

    public boolean isBodyIntact() {
        return getBodyChecksum() == Checksums.computeCrc32c(getBuffer(), bodyOffset, bodyBytes);
    }

    public int getBodyChecksum() {
        return RecordFormat.getInt(getBuffer(), startOffset + RecordFormat.BODY_CHECKSUM_OFFSET);
    }

    public int getPartition() {
        return partition;
    }

    public CollectionName getCollection() {
        return collection;
    }

    /** Returns the {@link Content#expiryMillis} of the content, which a record without content leaves unchanged. */
    public long getExpiryMillis() {
        return content.getExpiryMillis();
    }

    /** Returns the offset of the key's first byte in {@link #getBuffer}. */
    public int getKeyOffset() {
        return keyOffset;
    }

    public int getKeyLength() {
        return metadataOffset - keyOffset;
    }

    /** Returns the {@link Key#hashCode} of the key. */
    public int getKeyHash() {
        if (!hasKeyHash) {
            keyHash = Checksums.computeCrc32(getBuffer(), keyOffset, getKeyLength()) ^ collection.hashCode();
            hasKeyHash = true;
        }
        return keyHash;
    }

    /** Returns the {@link Key#getScanHash} of the key. */
    public int getKeyScanHash() {
        if (!hasKeyScanHash) {
            keyScanHash = Checksums.computeCrc32c(getBuffer(), keyOffset, getKeyLength()) ^ collection.hashCode();
            hasKeyScanHash = true;
        }
        return keyScanHash;
    }

    public boolean hasKey(Key other) {
        byte[] bytes = other.getBytes();
        return Arrays.equals(getBuffer(), keyOffset, metadataOffset, bytes, 0, bytes.length)
                && collection.equals(other.getCollection());
    }

    public boolean hasSameKey(RecordView other) {
        return Arrays.equals(
                        getBuffer(),
                        keyOffset,
                        metadataOffset,
                        other.getBuffer(),
                        other.keyOffset,
                        other.metadataOffset)
                && collection.equals(other.collection);
    }

    /** Allocates once per record. */
    public Key getKey() {
        if (key == null) {
            key = new Key(collection, Arrays.copyOfRange(getBuffer(), keyOffset, metadataOffset));
        }
        return key;
    }

    public long getTimestamp() {
        return timestamp;
    }

    public Site getSite() {
        return isWest ? Site.WEST : Site.EAST;
    }

    public long getVectorEntry(Site entrySite) {
        return entrySite == Site.EAST ? eastTimestamp : westTimestamp;
    }

    public long getCas() {
        return cas;
    }

    public long getChangeSequence() {
        return changeSequence;
    }

    public boolean isDeleted() {
        return state == DocumentMetadata.DELETED;
    }

    public boolean inheritsAttributes() {
        return state == DocumentMetadata.LIVE_WITH_INHERITED_ATTRIBUTES;
    }

    /** Returns the offset of the local attributes' length-prefixed names and values in {@link #getBuffer}. */
    public int getLocalAttributesOffset() {
        return localAttributesOffset;
    }

    public int getLocalAttributeBytes() {
        return contentOffset - localAttributesOffset;
    }

    public boolean hasContent() {
        return contentOffset < bodyOffset;
    }

    /** Returns a view that changes with this one. It is empty unless the record {@linkplain #hasContent has content}. */
    public ContentView getContent() {
        return content;
    }

    public DocumentMetadata decodeMetadata() {
        return new DocumentMetadata(
                new Version(timestamp, getSite()),
                new VersionVector(eastTimestamp, westTimestamp),
                isDeleted(),
                cas,
                changeSequence,
                decodeLocalAttributes());
    }

    Attributes decodeLocalAttributes() {
        return inheritsAttributes()
                ? Attributes.INHERITED
                : Attributes.copyOf(getBuffer(), localAttributesOffset, getLocalAttributeBytes());
    }

    public Document decodeDocument() {
        return new Document(getKey(), decodeMetadata(), content.decodeContent());
    }

    /** Copies the record, with its checksums. */
    public void writeTo(ByteWriter writer) {
        writer.writeRaw(getBuffer(), startOffset, getRecordBytes());
    }

    /** Writes the key, the version, the vector and the content, as {@link Mutation#writeTo} does. */
    void writeReplicatedFields(ByteWriter writer) {
        Key.writeCollection(collection, writer);
        writer.writeBytes(getBuffer(), keyOffset, getKeyLength());
        writer.writeLong(timestamp);
        writer.writeByte(getSite().getId());
        writer.writeRaw(getBuffer(), metadataOffset, VECTOR_BYTES);
        content.writeTo(writer);
    }

    /** Returns the offset of the metadata's state byte. */
    int getStateOffset() {
        return stateOffset;
    }

    /** Returns the offset of the local attributes' total length. */
    int getAttributePrefixOffset() {
        return attributePrefixOffset;
    }

    private void readIdentity(int flags) {
        if ((flags & ~RecordFormat.KNOWN_FLAGS) != 0) {
            throw new MalformedDataException("unknown record flags: flags=0x%02x".formatted(flags));
        }
        partition = reader.readVarInt();
        if ((flags & RecordFormat.HAS_COLLECTION) != 0) {
            collection = CollectionName.readFrom(reader);
        } else if (!collection.isDefault()) {
            collection = CollectionName.DEFAULT;
        }
        keyOffset = reader.skipBytes(Key.requireValidLength(reader.readVarInt()));
        key = null;
        hasKeyHash = false;
        hasKeyScanHash = false;
    }

    // The counterpart of Metadata.writeTo.
    private void readMetadata() {
        metadataOffset = reader.getPosition();
        eastTimestamp = reader.readLong();
        westTimestamp = reader.readLong();
        isWest = Site.fromId(reader.readByte()) == Site.WEST;
        timestamp = (isWest ? westTimestamp : eastTimestamp) + reader.readVarLong();
        stateOffset = reader.getPosition();
        state = DocumentMetadata.readState(reader);
        cas = timestamp + reader.readVarLong();
        changeSequence = reader.readVarLong();
        attributePrefixOffset = reader.getPosition();
        localAttributesOffset = reader.skipBytes(reader.readVarInt());
        contentOffset = reader.getPosition();
    }

    private void readContent(byte[] buffer) {
        if (bodyBytes < 0 || (bodyBytes > 0 && !hasContent())) {
            throw new MalformedDataException(
                    "invalid record body length: bodyBytes=%d, hasContent=%b".formatted(bodyBytes, hasContent()));
        }
        if (hasContent()) {
            content.wrap(reader);
        } else {
            content.wrapBody(0, Content.RAW, buffer, bodyOffset, 0);
        }
        content.setBody(buffer, bodyOffset, bodyBytes);
        content.setBodyChecksum(getBodyChecksum());
    }
}
