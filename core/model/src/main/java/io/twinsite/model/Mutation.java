package io.twinsite.model;

/**
 * One entry of a partition's mutation log and cross-site stream.
 *
 * @param sequence position in the stream; consecutive, starting at 1
 * @param kind what the entry does
 * @param key the document
 * @param version the write's version; for a purge marker, the tombstone's
 * @param vector the document's vector at the source after the write
 * @param content {@link Content#EMPTY} unless {@code kind} carries a body
 * @param createdMillis the source partition's elapsed-time clock when the entry was logged; used only to report lag
 */
public record Mutation(
        long sequence, Kind kind, Key key, Version version, VersionVector vector, Content content, long createdMillis) {
    /** The sequence of a dictionary that a session sends ahead of the log. */
    public static final long NO_SEQUENCE = 0;

    private static final int METADATA_BYTES = 40;

    /** The operation, with its stable code in disk and wire formats. */
    public enum Kind {
        PUT(1),
        DELETE(2),
        PURGE(3),
        /** A put sent without its body, in one commit with the write that replaced it (rule 9). */
        ELIDED(4),
        /** As {@link #ELIDED}, but the source no longer holds the body. */
        DISCARDED(5),
        /** A live document of a full-state merge (rule 10); its version may come from either site. */
        MERGE_DOCUMENT(6),
        /** A tombstone of a full-state merge. */
        MERGE_TOMBSTONE(7),
        /** Starts or ends a full-state merge; only the partition state machine interprets its content. */
        MERGE_CONTROL(8),
        /** A compression dictionary, sent before the first body that needs it. */
        DICTIONARY(9),
        /** A version that a write of the receiver replaced during a merge. */
        DISPLACED_DOCUMENT(10),
        /** As {@link #DISPLACED_DOCUMENT}, for a delete. */
        DISPLACED_TOMBSTONE(11),
        /** As {@link #MERGE_DOCUMENT}, for a version whose content is lost. */
        MERGE_LOST(12),
        /** As {@link #DISPLACED_DOCUMENT}, for a version whose content is lost. */
        DISPLACED_LOST(13),
        /** Asks for the vector that the version's site has lost, or answers with it. */
        VECTOR_EXCHANGE(14),
        /** The version has expired by a time that may turn out to be wrong (rule 11). Its content is the expiry time. */
        EXPIRY(15);

        /** In the order of their codes, which are consecutive. */
        private static final Kind[] KINDS = values();

        private final int code;

        Kind(int code) {
            this.code = code;
        }

        public static Kind fromCode(int code) {
            if (code < 1 || code > KINDS.length) {
                throw new MalformedDataException("unknown mutation kind: code=" + code);
            }
            return KINDS[code - 1];
        }

        public int getCode() {
            return code;
        }

        /** Returns whether the entry is a client's write, which gets a verdict under rule 3. */
        public boolean isWrite() {
            return this == PUT || this == DELETE || isBodyOmitted();
        }

        public boolean isTombstone() {
            return this == DELETE || this == MERGE_TOMBSTONE || this == DISPLACED_TOMBSTONE;
        }

        public boolean isDisplaced() {
            return this == DISPLACED_DOCUMENT || this == DISPLACED_TOMBSTONE || this == DISPLACED_LOST;
        }

        public boolean isBodyOmitted() {
            return this == ELIDED || this == DISCARDED;
        }
    }

    /** Returns the entry for the local write that produced {@code document}. */
    public static Mutation ofWrite(long sequence, Document document, long createdMillis) {
        var metadata = document.metadata();
        return new Mutation(
                sequence,
                getWriteKind(metadata.deleted()),
                document.key(),
                metadata.version(),
                metadata.vector(),
                document.content(),
                createdMillis);
    }

    /** Writes the encoding of the result of {@link #ofWrite}, without decoding {@code document}. */
    public static void encodeWrite(long sequence, RecordView document, long createdMillis, ByteWriter writer) {
        writer.writeVarLong(sequence);
        writer.writeByte(getWriteKind(document.isDeleted()).getCode());
        document.writeReplicatedFields(writer);
        writer.writeVarLong(createdMillis);
    }

    public static Mutation readFrom(ByteReader reader) {
        return new MutationView().wrap(reader).toMutation();
    }

    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(sequence);
        writer.writeByte(kind.getCode());
        key.writeTo(writer);
        version.writeTo(writer);
        vector.writeTo(writer);
        content.writeTo(writer);
        writer.writeVarLong(createdMillis);
    }

    /** Returns this write without its content, as {@link Kind#ELIDED} or {@link Kind#DISCARDED}. */
    public Mutation withoutBody(Kind omittedKind) {
        return new Mutation(sequence, omittedKind, key, version, vector, Content.EMPTY, createdMillis);
    }

    /** Returns whether this is a dictionary that is sent ahead of the log. */
    public boolean isSessionDictionary() {
        return isSessionDictionary(sequence, kind);
    }

    static boolean isSessionDictionary(long sequence, Kind kind) {
        return sequence == NO_SEQUENCE && kind == Kind.DICTIONARY;
    }

    public Mutation withContent(Content newContent) {
        return new Mutation(sequence, kind, key, version, vector, newContent, createdMillis);
    }

    /** Returns the approximate encoded size, which flow control and disk budgets count. */
    public int getSizeBytes() {
        return getSizeBytes(key.getCollection().getSizeBytes() + key.getBytes().length, content.getSizeBytes());
    }

    /** Returns the {@link #getSizeBytes()} of the result of {@link #ofWrite}. */
    public static int getSizeBytes(RecordView document) {
        return getSizeBytes(
                document.getCollection().getSizeBytes() + document.getKeyLength(),
                document.getContent().getSizeBytes());
    }

    static int getSizeBytes(int keyBytes, int contentBytes) {
        return METADATA_BYTES + keyBytes + contentBytes;
    }

    private static Kind getWriteKind(boolean isDeleted) {
        return isDeleted ? Kind.DELETE : Kind.PUT;
    }
}
