package io.twinsite.storage;

import io.twinsite.model.ContentView;
import io.twinsite.model.Document;
import io.twinsite.model.Metadata;
import io.twinsite.model.RecordView;

/** Receives the documents and tombstones of {@link DocumentTable#visitRecords}. It must not keep a view. */
public interface RecordVisitor {
    /** Returns whether the scan ends before {@code position}. */
    boolean endsBefore(long position);

    /** Returns whether {@link #canSkipDocument} may hold for most documents, so that reading ahead would not pay. */
    boolean isIncremental();

    /**
     * Returns whether the document at {@code position} may stay unread. The engine may ask ahead of the scan, and only if
     * its index has the version.
     *
     * @param cached see {@link DocumentTable#tryReadCachedMetadata}
     * @param expiryMillis see {@link DocumentTable#getExpiryMillis}
     */
    boolean canSkipDocument(long position, Metadata cached, long expiryMillis);

    /** Replaces {@link #visitRecord} for the only document at {@code position}, if it may stay unread. */
    void skipDocument(long position, Metadata cached);

    /** Only the key of {@code head} is meaningful, and {@code metadata} may lack the local attributes. */
    void visitRecord(long position, RecordView head, Metadata metadata, ContentView content);

    /** Replaces {@link #visitRecord} for a document that the engine has had to decode. */
    void visitDocument(Document document);
}
