package io.twinsite.replicator.wire;

import io.twinsite.model.ByteWriter;
import io.twinsite.model.Content;
import io.twinsite.model.Key;
import io.twinsite.model.Mutation;
import io.twinsite.model.Site;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Encodes the mutations of one payload, each relative to its predecessor. Omits sequences and creation times. */
final class MutationEncoder {
    private final Site sourceSite;
    private final ByteWriter messages;
    private final ByteWriter verbatim;
    private byte[] previousKey = {};
    private long previousTimestamp;
    private Content previousContent = Content.EMPTY;
    private int rawBodyBytes;

    MutationEncoder(Site sourceSite, ByteWriter messages, ByteWriter verbatim) {
        this.sourceSite = sourceSite;
        this.messages = messages;
        this.verbatim = verbatim;
    }

    int getRawBodyBytes() {
        return rawBodyBytes;
    }

    void writeBatch(List<Mutation> mutations) {
        // Only keys of omitted bodies are indexed: they are certain to repeat, and other batches need no map.
        Map<Key, Integer> indexByKey = null;
        for (int index = 0; index < mutations.size(); index++) {
            Mutation mutation = mutations.get(index);
            Integer earlierIndex = indexByKey == null ? null : indexByKey.get(mutation.key());
            if (earlierIndex == null) {
                writeMutation(mutation);
            } else {
                writeMutation(mutation, mutations.get(earlierIndex), index - earlierIndex);
            }
            if (mutation.kind().isBodyOmitted()) {
                indexByKey = indexByKey == null ? new HashMap<>() : indexByKey;
                indexByKey.put(mutation.key(), index);
            }
        }
    }

    void writeMutation(Mutation mutation) {
        writeMutation(mutation, null, 0);
    }

    private void writeMutation(Mutation mutation, @Nullable Mutation earlier, int distance) {
        int vectorMode = selectVectorMode(mutation, earlier);
        boolean sameFormat = hasSameFormat(mutation.content());
        messages.writeByte(mutation.kind().getCode()
                | vectorMode
                | (sameFormat ? WireFormat.SAME_FORMAT : 0)
                | (earlier != null ? WireFormat.REPEATED_KEY : 0));
        if (earlier == null) {
            writeKey(mutation.key().getBytes());
        } else {
            messages.writeVarLong(distance);
        }
        writeTimestamp(mutation.version().timestamp());
        previousTimestamp = mutation.version().timestamp();
        if (vectorMode == WireFormat.PEER_ENTRY_EXPLICIT) {
            writeTimestamp(getPeerEntry(mutation));
        } else if (vectorMode == WireFormat.VECTOR_EXPLICIT) {
            messages.writeByte(mutation.version().site().getId());
            mutation.vector().writeTo(messages);
        }
        if (WireFormat.hasContent(mutation.kind())) {
            writeContent(mutation.content(), sameFormat);
        }
    }

    private int selectVectorMode(Mutation mutation, @Nullable Mutation earlier) {
        if (mutation.version().site() != sourceSite
                || mutation.vector().getEntry(sourceSite) != mutation.version().timestamp()) {
            return WireFormat.VECTOR_EXPLICIT;
        }
        if (getPeerEntry(mutation) == 0) {
            return WireFormat.PEER_ENTRY_ZERO;
        }
        boolean repeated = earlier != null && getPeerEntry(earlier) == getPeerEntry(mutation);
        return repeated ? WireFormat.PEER_ENTRY_REPEATED : WireFormat.PEER_ENTRY_EXPLICIT;
    }

    private long getPeerEntry(Mutation mutation) {
        return mutation.vector().getEntry(sourceSite.getPeer());
    }

    private boolean hasSameFormat(Content content) {
        return content.flags() == previousContent.flags()
                && content.encoding() == previousContent.encoding()
                && content.userAttributes().getSizeBytes() == 0;
    }

    private void writeKey(byte[] key) {
        int mismatchIndex = Arrays.mismatch(previousKey, key);
        int prefixLength = mismatchIndex < 0 ? key.length : mismatchIndex;
        messages.writeByte(prefixLength);
        messages.writeByte(key.length - prefixLength);
        messages.writeRaw(key, prefixLength, key.length - prefixLength);
        previousKey = key;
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

    private void writeContent(Content content, boolean sameFormat) {
        if (!sameFormat) {
            messages.writeInt(content.flags());
            messages.writeInt(content.encoding());
            content.userAttributes().writeTo(messages);
        }
        byte[] body = content.body();
        messages.writeVarLong(body.length);
        if (content.encoding() == Content.RAW) {
            messages.writeRaw(body, 0, body.length);
            rawBodyBytes += body.length;
        } else {
            verbatim.writeRaw(body, 0, body.length);
        }
        previousContent = content;
    }
}
