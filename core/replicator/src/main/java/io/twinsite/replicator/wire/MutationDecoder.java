package io.twinsite.replicator.wire;

import io.twinsite.model.Attributes;
import io.twinsite.model.ByteReader;
import io.twinsite.model.Content;
import io.twinsite.model.Key;
import io.twinsite.model.MalformedDataException;
import io.twinsite.model.Mutation;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decodes what one {@link MutationEncoder} wrote. */
final class MutationDecoder {
    private final Site sourceSite;
    private final ByteReader messages;
    private final ByteReader verbatim;
    private byte[] previousKey = {};
    private long previousTimestamp;
    private int flags;
    private int encoding = Content.RAW;

    MutationDecoder(Site sourceSite, ByteReader messages, ByteReader verbatim) {
        this.sourceSite = sourceSite;
        this.messages = messages;
        this.verbatim = verbatim;
    }

    /** Reads the mutation that follows {@code predecessors} in its message. */
    Mutation readMutation(long sequence, List<Mutation> predecessors) {
        int head = messages.readByte();
        var kind = Mutation.Kind.fromCode(head & WireFormat.KIND_MASK);
        Mutation earlier = (head & WireFormat.REPEATED_KEY) == 0 ? null : readReference(predecessors);
        Key key = earlier == null ? readKey() : earlier.key();
        previousTimestamp = readTimestamp();
        int vectorMode = head & WireFormat.VECTOR_MASK;
        boolean explicit = vectorMode == WireFormat.VECTOR_EXPLICIT;
        var version = new Version(previousTimestamp, explicit ? Site.fromId(messages.readByte()) : sourceSite);
        VersionVector vector = explicit
                ? VersionVector.readFrom(messages)
                : VersionVector.EMPTY
                        .withVersion(version)
                        .withEntry(sourceSite.getPeer(), readPeerEntry(vectorMode, earlier));
        Content content = WireFormat.hasContent(kind) ? readContent(head) : Content.EMPTY;
        return new Mutation(sequence, kind, key, version, vector, content, 0);
    }

    private Mutation readReference(List<Mutation> predecessors) {
        int distance = messages.readVarInt();
        if (distance < 1 || distance > predecessors.size()) {
            throw new MalformedDataException("key reference must be in [1, limit]: distance=%d, limit=%d"
                    .formatted(distance, predecessors.size()));
        }
        return predecessors.get(predecessors.size() - distance);
    }

    private Key readKey() {
        int prefixLength = messages.readByte();
        if (prefixLength > previousKey.length) {
            throw new MalformedDataException("key prefix exceeds the previous key: prefixLength=%d, limit=%d"
                    .formatted(prefixLength, previousKey.length));
        }
        byte[] suffix = messages.readRaw(messages.readByte());
        previousKey = Arrays.copyOf(previousKey, prefixLength + suffix.length);
        System.arraycopy(suffix, 0, previousKey, prefixLength, suffix.length);
        return new Key(previousKey);
    }

    private long readTimestamp() {
        long encoded = messages.readVarLong();
        long zigzag = encoded >>> 1;
        long physicalPart = (previousTimestamp >>> WireFormat.COUNTER_BITS) + ((zigzag >>> 1) ^ -(zigzag & 1));
        long counter = (encoded & 1) == 0 ? 0 : messages.readVarLong() & WireFormat.COUNTER_MASK;
        return (physicalPart << WireFormat.COUNTER_BITS) | counter;
    }

    private long readPeerEntry(int vectorMode, @Nullable Mutation earlier) {
        if (vectorMode != WireFormat.PEER_ENTRY_REPEATED) {
            return vectorMode == WireFormat.PEER_ENTRY_ZERO ? 0 : readTimestamp();
        }
        if (earlier == null) {
            throw new MalformedDataException("repeated vector entry has no key reference: vectorMode=" + vectorMode);
        }
        return earlier.vector().getEntry(sourceSite.getPeer());
    }

    private Content readContent(int head) {
        Attributes attributes = Attributes.EMPTY;
        if ((head & WireFormat.SAME_FORMAT) == 0) {
            flags = messages.readInt();
            encoding = messages.readInt();
            attributes = Attributes.readFrom(messages);
        }
        int bodyLength = messages.readVarInt();
        byte[] body = (encoding == Content.RAW ? messages : verbatim).readRaw(bodyLength);
        return new Content(flags, encoding, body, attributes);
    }
}
