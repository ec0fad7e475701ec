package io.twinsite.replicator.wire;

import io.twinsite.model.Attributes;
import io.twinsite.model.ByteReader;
import io.twinsite.model.CollectionName;
import io.twinsite.model.Content;
import io.twinsite.model.ContentView;
import io.twinsite.model.Key;
import io.twinsite.model.MalformedDataException;
import io.twinsite.model.Mutation;
import io.twinsite.model.MutationView;
import io.twinsite.model.MutationViews;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Decodes what one {@link MutationEncoder} wrote. */
final class MutationDecoder {
    private final Site sourceSite;
    private final ByteReader messages;
    private final ByteReader verbatim;
    private CollectionName collection = CollectionName.DEFAULT;
    private byte[] previousKey = {};
    private long previousTimestamp;
    private int flags;
    private int encoding = Content.RAW;

    MutationDecoder(Site sourceSite, ByteReader messages, ByteReader verbatim) {
        this.sourceSite = sourceSite;
        this.messages = messages;
        this.verbatim = verbatim;
    }

    /** Adds the next mutation to {@code views}, whose last {@code predecessorCount} precede it in its message. */
    void readMutation(long sequence, MutationViews views, int predecessorCount) {
        int head = messages.readByte();
        long expiryMillis = Content.NO_EXPIRY;
        if ((head & WireFormat.KIND_MASK) == WireFormat.EXTENSION) {
            expiryMillis = readExtension(head);
            head = messages.readByte();
        }
        var kind = Mutation.Kind.fromCode(head & WireFormat.KIND_MASK);
        MutationView earlier = (head & WireFormat.REPEATED_KEY) == 0 ? null : readReference(views, predecessorCount);
        Key key = earlier == null ? readKey() : earlier.getKey();
        previousTimestamp = readTimestamp();
        int vectorMode = head & WireFormat.VECTOR_MASK;
        boolean explicit = vectorMode == WireFormat.VECTOR_EXPLICIT;
        var version = new Version(previousTimestamp, explicit ? Site.fromId(messages.readByte()) : sourceSite);
        // The vector is built in one place, so that the compiler can remove its allocation.
        long eastEntry;
        long westEntry;
        if (explicit) {
            eastEntry = messages.readLong();
            westEntry = messages.readLong();
        } else {
            long peerEntry = readPeerEntry(vectorMode, earlier);
            eastEntry = sourceSite == Site.EAST ? previousTimestamp : peerEntry;
            westEntry = sourceSite == Site.EAST ? peerEntry : previousTimestamp;
        }
        MutationView view =
                views.addView().wrapFields(sequence, kind, key, version, new VersionVector(eastEntry, westEntry));
        if (WireFormat.hasContent(kind)) {
            readContent(head, view.getContent());
        }
        view.getContent().setExpiryMillis(expiryMillis);
    }

    /** Returns the expiry time. */
    private long readExtension(int fields) {
        if ((fields & ~(WireFormat.EXTENSION_COLLECTION | WireFormat.EXTENSION_EXPIRY)) != 0) {
            throw new MalformedDataException("unknown mutation extension: fields=0x%02x".formatted(fields));
        }
        if ((fields & WireFormat.EXTENSION_COLLECTION) != 0) {
            collection = CollectionName.readFrom(messages);
        }
        return (fields & WireFormat.EXTENSION_EXPIRY) == 0 ? Content.NO_EXPIRY : messages.readVarLong();
    }

    private MutationView readReference(MutationViews views, int predecessorCount) {
        int distance = messages.readVarInt();
        if (distance < 1 || distance > predecessorCount) {
            throw new MalformedDataException(
                    "key reference must be in [1, limit]: distance=%d, limit=%d".formatted(distance, predecessorCount));
        }
        return views.get(views.size() - distance);
    }

    private Key readKey() {
        int prefixLength = messages.readByte();
        if (prefixLength > previousKey.length) {
            throw new MalformedDataException("key prefix exceeds the previous key: prefixLength=%d, limit=%d"
                    .formatted(prefixLength, previousKey.length));
        }
        int suffixLength = messages.readByte();
        int suffixOffset = messages.skipBytes(suffixLength);
        previousKey = Arrays.copyOf(previousKey, prefixLength + suffixLength);
        System.arraycopy(messages.getBuffer(), suffixOffset, previousKey, prefixLength, suffixLength);
        return new Key(collection, previousKey);
    }

    private long readTimestamp() {
        long encoded = messages.readVarLong();
        long zigzag = encoded >>> 1;
        long physicalPart = (previousTimestamp >>> WireFormat.COUNTER_BITS) + ((zigzag >>> 1) ^ -(zigzag & 1));
        long counter = (encoded & 1) == 0 ? 0 : messages.readVarLong() & WireFormat.COUNTER_MASK;
        return (physicalPart << WireFormat.COUNTER_BITS) | counter;
    }

    private long readPeerEntry(int vectorMode, @Nullable MutationView earlier) {
        if (vectorMode != WireFormat.PEER_ENTRY_REPEATED) {
            return vectorMode == WireFormat.PEER_ENTRY_ZERO ? 0 : readTimestamp();
        }
        if (earlier == null) {
            throw new MalformedDataException("repeated vector entry has no key reference: vectorMode=" + vectorMode);
        }
        return earlier.getVector().getEntry(sourceSite.getPeer());
    }

    private void readContent(int head, ContentView content) {
        Attributes attributes = Attributes.EMPTY;
        if ((head & WireFormat.SAME_FORMAT) == 0) {
            flags = messages.readInt();
            encoding = messages.readInt();
            attributes = Attributes.readFrom(messages);
        }
        int bodyLength = messages.readVarInt();
        ByteReader section = encoding == Content.RAW ? messages : verbatim;
        if (attributes.getSizeBytes() == 0) {
            content.wrapBody(flags, encoding, section.getBuffer(), section.skipBytes(bodyLength), bodyLength);
        } else {
            content.wrap(new Content(flags, encoding, section.readRaw(bodyLength), attributes));
        }
    }
}
