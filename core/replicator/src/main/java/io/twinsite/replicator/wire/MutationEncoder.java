package io.twinsite.replicator.wire;

import io.twinsite.model.ByteWriter;
import io.twinsite.model.CollectionName;
import io.twinsite.model.Content;
import io.twinsite.model.ContentView;
import io.twinsite.model.Key;
import io.twinsite.model.Limits;
import io.twinsite.model.MutationView;
import io.twinsite.model.Site;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Encodes the mutations of one payload, each relative to its predecessor. Omits sequences and creation times. */
final class MutationEncoder {
    private static final byte[] NO_BYTES = {};

    private final Site sourceSite;
    private final ByteWriter messages;
    private final ByteWriter verbatim;
    private final byte[] previousKey = new byte[Limits.MAX_KEY_BYTES];
    private CollectionName collection = CollectionName.DEFAULT;
    private int previousKeyLength;
    private long previousTimestamp;
    private int previousFlags;
    private int previousEncoding = Content.RAW;
    private int rawBodyBytes;

    MutationEncoder(Site sourceSite, ByteWriter messages, ByteWriter verbatim) {
        this.sourceSite = sourceSite;
        this.messages = messages;
        this.verbatim = verbatim;
    }

    /** Starts another payload. */
    void clear() {
        collection = CollectionName.DEFAULT;
        previousKeyLength = 0;
        previousTimestamp = 0;
        previousFlags = 0;
        previousEncoding = Content.RAW;
        rawBodyBytes = 0;
    }

    int getRawBodyBytes() {
        return rawBodyBytes;
    }

    void writeBatch(List<MutationView> mutations) {
        // Only keys of omitted bodies are indexed: they are certain to repeat, and other batches need no map.
        Map<Key, Integer> indexByKey = null;
        for (int index = 0; index < mutations.size(); index++) {
            MutationView mutation = mutations.get(index);
            Integer earlierIndex = indexByKey == null ? null : indexByKey.get(mutation.getKey());
            if (earlierIndex == null) {
                writeMutation(mutation);
            } else {
                writeMutation(mutation, mutations.get(earlierIndex), index - earlierIndex);
            }
            if (mutation.getKind().isBodyOmitted()) {
                indexByKey = indexByKey == null ? new HashMap<>() : indexByKey;
                indexByKey.put(mutation.getKey(), index);
            }
        }
    }

    void writeMutation(MutationView mutation) {
        writeMutation(mutation, null, 0);
    }

    private void writeMutation(MutationView mutation, @Nullable MutationView earlier, int distance) {
        writeExtension(mutation);
        int vectorMode = selectVectorMode(mutation, earlier);
        boolean sameFormat = hasSameFormat(mutation.getContent());
        messages.writeByte(mutation.getKind().getCode()
                | vectorMode
                | (sameFormat ? WireFormat.SAME_FORMAT : 0)
                | (earlier != null ? WireFormat.REPEATED_KEY : 0));
        if (earlier == null) {
            writeKey(mutation);
        } else {
            messages.writeVarLong(distance);
        }
        writeTimestamp(mutation.getVersion().timestamp());
        previousTimestamp = mutation.getVersion().timestamp();
        if (vectorMode == WireFormat.PEER_ENTRY_EXPLICIT) {
            writeTimestamp(getPeerEntry(mutation));
        } else if (vectorMode == WireFormat.VECTOR_EXPLICIT) {
            messages.writeByte(mutation.getVersion().site().getId());
            mutation.getVector().writeTo(messages);
        }
        if (WireFormat.hasContent(mutation.getKind())) {
            writeContent(mutation.getContent(), sameFormat);
        }
    }

    private void writeExtension(MutationView mutation) {
        long expiryMillis = mutation.getContent().getExpiryMillis();
        int fields = (collection.equals(mutation.getCollection()) ? 0 : WireFormat.EXTENSION_COLLECTION)
                | (expiryMillis == Content.NO_EXPIRY ? 0 : WireFormat.EXTENSION_EXPIRY);
        if (fields == 0) {
            return;
        }
        messages.writeByte(WireFormat.EXTENSION | fields);
        if ((fields & WireFormat.EXTENSION_COLLECTION) != 0) {
            collection = mutation.getCollection();
            collection.writeTo(messages);
        }
        if ((fields & WireFormat.EXTENSION_EXPIRY) != 0) {
            messages.writeVarLong(expiryMillis);
        }
    }

    private int selectVectorMode(MutationView mutation, @Nullable MutationView earlier) {
        if (mutation.getVersion().site() != sourceSite
                || mutation.getVector().getEntry(sourceSite)
                        != mutation.getVersion().timestamp()) {
            return WireFormat.VECTOR_EXPLICIT;
        }
        if (getPeerEntry(mutation) == 0) {
            return WireFormat.PEER_ENTRY_ZERO;
        }
        boolean repeated = earlier != null && getPeerEntry(earlier) == getPeerEntry(mutation);
        return repeated ? WireFormat.PEER_ENTRY_REPEATED : WireFormat.PEER_ENTRY_EXPLICIT;
    }

    private long getPeerEntry(MutationView mutation) {
        return mutation.getVector().getEntry(sourceSite.getPeer());
    }

    private boolean hasSameFormat(ContentView content) {
        return content.getFlags() == previousFlags
                && content.getEncoding() == previousEncoding
                && content.getUserAttributeBytes() == 0;
    }

    private void writeKey(MutationView mutation) {
        byte[] buffer = mutation.getKeyBuffer();
        int offset = mutation.getKeyOffset();
        int length = mutation.getKeyLength();
        int mismatchIndex = Arrays.mismatch(previousKey, 0, previousKeyLength, buffer, offset, offset + length);
        int prefixLength = mismatchIndex < 0 ? length : mismatchIndex;
        messages.writeByte(prefixLength);
        messages.writeByte(length - prefixLength);
        messages.writeRaw(buffer, offset + prefixLength, length - prefixLength);
        System.arraycopy(buffer, offset, previousKey, 0, length);
        previousKeyLength = length;
    }

    /** Writes the zigzag difference of the physical part, one bit for "has a counter", and then the counter. */
    private void writeTimestamp(long timestamp) {
        long difference = (timestamp >>> WireFormat.COUNTER_BITS) - (previousTimestamp >>> WireFormat.COUNTER_BITS);
        long zigzag = (difference << 1) ^ (difference >> (Long.SIZE - 1));
        long counter = timestamp & WireFormat.COUNTER_MASK;
        messages.writeVarLong((zigzag << 1) | (counter == 0 ? 0 : 1));
        if (counter != 0) {
            messages.writeVarLong(counter);
        }
    }

    private void writeContent(ContentView content, boolean sameFormat) {
        if (!sameFormat) {
            previousFlags = content.getFlags();
            previousEncoding = content.getEncoding();
            messages.writeInt(previousFlags);
            messages.writeInt(previousEncoding);
            content.decodeWithBody(NO_BYTES).userAttributes().writeTo(messages);
        }
        boolean isRaw = content.getEncoding() == Content.RAW;
        messages.writeVarLong(content.getBodyBytes());
        (isRaw ? messages : verbatim)
                .writeRaw(content.getBodyBuffer(), content.getBodyOffset(), content.getBodyBytes());
        rawBodyBytes += isRaw ? content.getBodyBytes() : 0;
    }
}
