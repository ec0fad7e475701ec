package io.twinsite.store.state;

/** A partition's record tables, with their stable IDs in the disk format. */
public enum Table {
    /** Conflict ID to conflict record. */
    CONFLICTS(0),
    /** Detection time and conflict ID, without a value. */
    CONFLICTS_BY_TIME(1),
    /** One record that lists the purged ranges of the conflict log. */
    PURGED_RANGES(2),
    /** Document key to the state of its lock and queue. */
    LOCKS(3),
    /** Document key and queue position to deferred write. */
    QUEUES(4),
    /** Timestamp and key of each tombstone received from the other site, without a value. */
    RECEIVED_TOMBSTONES(5),
    /** Dictionary ID to compression dictionary, and one record that lists the IDs. */
    DICTIONARIES(6),
    /** Inbound sequence to the elided write whose body the other site must keep. */
    MISSING_BODIES(8),
    /** Never read. {@link EntryCodec} encodes the change sequence of a removed tombstone as a record of this table. */
    REMOVED_SEQUENCE(9);

    private final int id;

    Table(int id) {
        this.id = id;
    }

    public int getId() {
        return id;
    }
}
