package io.twinsite.storage.engine;

/** A snapshot chunk is the version byte followed by tagged items. The last item of the last chunk is the trailer. */
final class SnapshotFormat {
    static final int VERSION = 1;

    /** One document. Only the staged files of release 0.3.0 and earlier contain it. */
    static final int DOCUMENT = 1;

    static final int MUTATION = 2;

    /** Table ID, key and value. */
    static final int RECORD = 3;

    /** Item count, last mutation sequence, applied index and header. */
    static final int TRAILER = 4;
    /** The key of a lost document, whether its metadata is known, and that metadata. */
    static final int LOST_DOCUMENT = 5;

    /** Bytes that the state machine interprets. */
    static final int ATTACHMENT = 6;

    /** The number of documents, which precedes them. */
    static final int DOCUMENT_COUNT = 7;

    /** Concatenated records, each with a document's content and all of its metadata. */
    static final int DOCUMENT_RECORDS = 8;

    private SnapshotFormat() {}
}
