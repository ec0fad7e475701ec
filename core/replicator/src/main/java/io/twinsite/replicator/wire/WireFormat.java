package io.twinsite.replicator.wire;

import io.twinsite.model.Mutation;

/**
 * Holds the constants that the encoders and decoders share.
 *
 * <p>A frame is a {@link FrameHeader} and a payload. A payload is the varint length of the verbatim section, that
 * section (bodies that are already compressed), the varint decompressed length of the message section (0 if it is not
 * compressed), and the message section.
 */
final class WireFormat {
    static final int VERSION = 1;

    /** Bounds the allocation that a frame's declared length can cause. */
    static final int MAX_DECOMPRESSED_BYTES = 4 << 20;

    /** As {@link #OPEN}, followed by the offer's predecessor. */
    static final int OPEN_WITH_PREDECESSOR = 0;

    static final int OPEN = 1;
    static final int BATCH = 2;
    static final int SINGLE_MUTATION_BATCH = 3;
    static final int BODIES = 4;
    static final int FRAGMENT = 5;
    static final int OPENED = 6;
    static final int CLOSED = 7;
    static final int ACKNOWLEDGEMENT = 8;
    static final int BODY_REQUEST = 9;
    static final int PING = 10;
    static final int PONG = 11;

    /** As {@link #OPENED}, followed by the reverse sequence. Sent only to a source whose offer asks for that. */
    static final int OPENED_WITH_REVERSE_SEQUENCE = 12;

    static final int BRANCH = 13;
    static final int BRANCH_STORED = 14;
    static final int CLOSED_DISK_FULL = 15;

    /** A message starts with the varint {@code partition << TYPE_BITS | type}: two bytes for 1,024 partitions. */
    static final int TYPE_BITS = 4;

    static final int TYPE_MASK = (1 << TYPE_BITS) - 1;

    // A mutation starts with one byte: its kind, two flags and a vector mode.
    static final int KIND_MASK = 0x0F;
    /** The flags and the encoding equal the previous content's, and there are no attributes. */
    static final int SAME_FORMAT = 0x10;
    /** The key is given as the distance to an earlier mutation of the batch. */
    static final int REPEATED_KEY = 0x20;

    /**
     * From cluster version 4, a byte with this in place of the kind may precede a mutation. Its flags announce the fields
     * that follow it. No earlier release accepts it.
     */
    static final int EXTENSION = 0;
    /** The collection of this and the following keys of the payload, which starts with the default. */
    static final int EXTENSION_COLLECTION = 0x10;
    /** The expiry time of this mutation's content, which may be of any kind. */
    static final int EXTENSION_EXPIRY = 0x20;

    // In all modes but the last, the version is the source site's and equals that site's vector entry.
    static final int VECTOR_MASK = 0xC0;
    static final int PEER_ENTRY_ZERO = 0x00;
    static final int PEER_ENTRY_EXPLICIT = 0x40;
    static final int PEER_ENTRY_REPEATED = 0x80;
    static final int VECTOR_EXPLICIT = 0xC0;

    /** The width of a hybrid timestamp's counter, which is usually 0. */
    static final int COUNTER_BITS = 16;

    static final long COUNTER_MASK = (1L << COUNTER_BITS) - 1;

    private WireFormat() {}

    static boolean hasContent(Mutation.Kind kind) {
        return !kind.isBodyOmitted()
                && !kind.isTombstone()
                && kind != Mutation.Kind.PURGE
                && kind != Mutation.Kind.EXPIRY;
    }
}
