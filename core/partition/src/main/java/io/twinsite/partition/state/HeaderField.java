package io.twinsite.partition.state;

/** A replicated 64-bit value of a partition. The order is part of the disk format: add new fields at the end. */
public enum HeaderField {
    /** The last hybrid timestamp issued or followed. */
    HYBRID_CLOCK,
    CHANGE_SEQUENCE,
    /** The last mutation in the outbound stream. */
    LAST_SEQUENCE,
    /** The last outbound mutation that was discarded. Raising it trims the mutation log. */
    TRIMMED_SEQUENCE,
    /** The last inbound mutation that was resolved or deferred. */
    CHECKPOINT,
    DOCUMENT_COUNT,
    /** The last logged reading, in nanoseconds, of the clock on which locks expire and mutations age. */
    ELAPSED_CLOCK,
    TOMBSTONE_COUNT,
    LOCK_COUNT,
    DEFERRED_COUNT,
    CONFLICT_COUNT,
    /** The number of conflict records ever added, which is also the sequence of the last. */
    CONFLICTS_LOST,
    CONFLICTS_WON,
    /** The highest timestamp of a purged tombstone. Before cluster version 2, also the highest CAS. */
    PURGE_FLOOR,
    /** The timestamp up to which a purge or a recovery may have erased the verdict on a write of the other site. */
    INBOUND_VERDICT_FLOOR,
    /** The identity of this site's stream (rule 10). */
    OUTBOUND_STREAM_ID,
    /** The identity of the stream to which the checkpoint refers (rule 10). */
    INBOUND_STREAM_ID,
    /** The source leadership that sent the mutation at the checkpoint. */
    INBOUND_BRANCH_ID,
    /** The latest leadership here that completed a handshake. */
    BRANCH_ID,
    /** The first sequence after that leadership, or 0 until another one has logged an entry. */
    BRANCH_LIMIT,
    /** The last sequence that the outbound stream shares with the stream that it replaced. */
    STREAM_START,
    /** The Raft group's recovery epoch when the outbound stream took its ID. */
    RECOVERY_EPOCH,
    /** The code of the partition's recovery state. */
    RECOVERY_STATE,
    /** 1 until a merge request has entered the stream, otherwise 0. */
    MERGE_REQUEST_PENDING,
    /** 0 unless the other site replaced its stream during this merge; 2 if this side is known to be intact, else 1. */
    PEER_STREAM_REPLACED,
    MERGE_SEND_STEP,
    MERGE_RECEIVE_STEP,
    MERGE_SCAN_POSITION,
    /** The change sequence when the other site's documents began to arrive. */
    COPY_START_CHANGE,
    /** The end of the last closed log range whose replaced bodies were discarded (rule 9). */
    DISCARDED_SEQUENCE,
    MISSING_BODY_COUNT,
    /** 1 while an operator has paused the outbound stream, otherwise 0. */
    STREAM_PAUSED,
    /** The site's outbound limit in bytes per second, or 0 for none. */
    BANDWIDTH_LIMIT,
    /** The latest outbound stream ID under which a handshake completed. */
    VERIFIED_STREAM_ID,
    /** The latest inbound stream ID under which a mutation arrived. */
    RECEIVED_STREAM_ID,
    /** As {@link #INBOUND_VERDICT_FLOOR}, for this site's own writes. */
    LOCAL_VERDICT_FLOOR,
    /** The conflict records whose loser is this site's own write. */
    LOCAL_CONFLICT_COUNT,
    /** {@link #ELAPSED_CLOCK} minus the monotonic clock of the leader that logged it. */
    ELAPSED_CLOCK_OFFSET,
    /** The boot ID of the leader that logged {@link #ELAPSED_CLOCK}. */
    ELAPSED_CLOCK_BOOT_ID,
    /** No local write that is applied after {@link #BRANCH_LIMIT} was set has a timestamp up to this one. */
    BRANCH_END_TIMESTAMP,
    /** The timestamp up to which this side retained all its own writes when it last went backward. */
    RETAINED_TIMESTAMP,
    /** The wall time, in milliseconds, at which this side last found that it went backward, or 0. */
    HISTORY_LOSS_MILLIS,
    /** The highest CAS of a purged tombstone. */
    CAS_FLOOR,
    /** No version exceeds both this timestamp and {@link #HYBRID_CLOCK}; 0 if no such limit is known. */
    FUTURE_VERSION_LIMIT,
    /** Rises whenever {@link #HYBRID_CLOCK} returns from the future; 0 if it never has. */
    CLOCK_RETURN_ID,
    /** The highest {@link #CLOCK_RETURN_ID} that the other site has streamed. */
    PEER_CLOCK_RETURN_ID,
    /** The value of {@link #ELAPSED_CLOCK} at which the floor limit's period ends, or 0 before the first period. */
    FLOOR_LIMIT_PERIOD_END,
    /** The lowest difference between the running time and {@link #ELAPSED_CLOCK} in that period. */
    FLOOR_LIMIT_CURRENT_OFFSET,
    /** As {@link #FLOOR_LIMIT_CURRENT_OFFSET}, for the period before. */
    FLOOR_LIMIT_PREVIOUS_OFFSET,
    /** The sequence of the first conflict record that was added under cluster version 2, or 0. */
    FIRST_INDEXED_CONFLICT
}
