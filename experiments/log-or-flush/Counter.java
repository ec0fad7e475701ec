/** What a run counts. */
enum Counter {
    LOG_BYTES,
    FLUSH_BYTES,
    CLEANER_WRITTEN_BYTES,
    CLEANER_READ_BYTES,
    /** The index entries that a durable journal must record. */
    INDEX_CHANGES,
    GETS,
    /** The disk reads of gets that take the CAS from the index, and so need only the content record. */
    CONTENT_READS,
    /** The further disk reads of gets that also need the local attributes. */
    ATTRIBUTE_READS;

    long count;
}
