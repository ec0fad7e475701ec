package io.twinsite.partition.state;

import io.twinsite.storage.keyvalue.KeySpace;

/** A partition's record tables, with their stable IDs in the disk format. */
public enum Table {
    /** Conflict sequence to conflict record. */
    CONFLICT_RECORDS(KeySpace.CONFLICT_RECORDS),
    /** Conflict ID to the record's detection time and sequence, or to the whole record if it precedes release 0.4.0. */
    CONFLICTS(KeySpace.CONFLICT_IDS),
    /** Detection time and conflict ID to the record's sequence and winner ID; no value before cluster version 2. */
    CONFLICTS_BY_TIME(1),
    /** Level and end time to a summary of the conflict IDs of a time range. */
    CONFLICT_ZONES(9),
    /** Conflict sequence to conflict ID, for the records that precede release 0.4.0. */
    CONFLICTS_BY_SEQUENCE(10),
    /** The contents of large conflict winners, which records share. */
    CONFLICT_COPIES(KeySpace.CONFLICT_COPIES),
    /** The reference counts of those, the contents that locks retain, and the winners that precede release 0.4.0. */
    CONFLICT_WINNERS(11),
    /** One record that lists the purged ranges of the conflict log, and its clock offsets. */
    PURGED_RANGES(2),
    /** Document key to the state of its lock and queue. */
    LOCKS(3),
    /** Document key and queue position to deferred write. */
    QUEUES(4),
    /** Start of the retention and key of each tombstone of the other site's version, to that version if it differs. */
    RECEIVED_TOMBSTONES(5),
    /** Dictionary ID to compression dictionary, one record that lists the IDs, and the markers of repaired raw bodies. */
    DICTIONARIES(6),
    /** Key and version that a peer which went backward holds, to its stream ID. Empty outside a merge. */
    MERGE_VERSIONS(14),
    /** ID of each replaced inbound stream to its final checkpoint, and the lineage and the inbound branches. */
    REPLACED_STREAMS(13),
    /** Inbound sequence to the elided write whose body the other site must keep. */
    MISSING_BODIES(8),
    /** Site and document key to the version, far in the future, up to which verdicts may be erased. */
    KEY_VERDICT_FLOORS(15);

    private final int id;

    Table(int id) {
        this.id = id;
    }

    public int getId() {
        return id;
    }
}
