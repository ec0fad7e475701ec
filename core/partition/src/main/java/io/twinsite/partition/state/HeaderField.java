package io.twinsite.partition.state;

import io.twinsite.model.MalformedDataException;
import io.twinsite.partition.api.RecoveryState;
import java.util.List;

/**
 * A replicated value of a partition. Its type determines which operations accept it. Every field is stored as 64 bits
 * and starts at 0. The indexes are part of the disk format: a new field takes the next one.
 */
public sealed interface HeaderField {
    /** The last hybrid timestamp issued or followed. */
    Timestamp HYBRID_CLOCK = new Timestamp(0);

    Sequence CHANGE_SEQUENCE = new Sequence(1);

    /** The last mutation in the outbound stream. */
    Sequence LAST_SEQUENCE = new Sequence(2);

    /** The last outbound mutation that was discarded. Raising it trims the mutation log. */
    Sequence TRIMMED_SEQUENCE = new Sequence(3);

    /** The last inbound mutation that was resolved or deferred. */
    Sequence CHECKPOINT = new Sequence(4);

    Counter DOCUMENT_COUNT = new Counter(5);

    /** The last logged reading, in nanoseconds, of the clock on which locks expire and mutations age. */
    Quantity ELAPSED_CLOCK = new Quantity(6);

    Counter TOMBSTONE_COUNT = new Counter(7);

    Counter LOCK_COUNT = new Counter(8);

    Counter DEFERRED_COUNT = new Counter(9);

    Counter CONFLICT_COUNT = new Counter(10);

    /** The number of conflict records ever added, which is also the sequence of the last. */
    Sequence CONFLICTS_LOST = new Sequence(11);

    Counter CONFLICTS_WON = new Counter(12);

    /** The highest timestamp of a purged tombstone. Before cluster version 2, also the highest CAS. */
    Timestamp PURGE_FLOOR = new Timestamp(13);

    /** The timestamp up to which a purge or a recovery may have erased the verdict on a write of the other site. */
    Timestamp INBOUND_VERDICT_FLOOR = new Timestamp(14);

    /** The identity of this site's stream (rule 10). */
    Identifier OUTBOUND_STREAM_ID = new Identifier(15);

    /** The identity of the stream to which the checkpoint refers (rule 10). */
    Identifier INBOUND_STREAM_ID = new Identifier(16);

    /** The source leadership that sent the mutation at the checkpoint. */
    Identifier INBOUND_BRANCH_ID = new Identifier(17);

    /** The latest leadership here that completed a handshake. */
    Identifier BRANCH_ID = new Identifier(18);

    /** The first sequence after that leadership, or 0 until another one has logged an entry. */
    Sequence BRANCH_LIMIT = new Sequence(19);

    /** The last sequence that the outbound stream shares with the stream that it replaced. */
    Sequence STREAM_START = new Sequence(20);

    /** The Raft group's recovery epoch when the outbound stream took its ID. */
    Identifier RECOVERY_EPOCH = new Identifier(21);

    Enumerated<RecoveryState> RECOVERY_STATE = new Enumerated<>(22, List.of(RecoveryState.values()));

    /** Whether a merge request has yet to enter the stream. */
    Flag MERGE_REQUEST_PENDING = new Flag(23);

    Enumerated<PeerStreamState> PEER_STREAM_STATE = new Enumerated<>(24, List.of(PeerStreamState.values()));

    Enumerated<MergeStep> MERGE_SEND_STEP = new Enumerated<>(25, List.of(MergeStep.values()));

    Enumerated<MergeStep> MERGE_RECEIVE_STEP = new Enumerated<>(26, List.of(MergeStep.values()));

    Quantity MERGE_SCAN_POSITION = new Quantity(27);

    /** The change sequence when the other site's documents began to arrive. */
    Sequence COPY_START_CHANGE = new Sequence(28);

    /** The end of the last closed log range whose replaced bodies were discarded (rule 9). */
    Sequence DISCARDED_SEQUENCE = new Sequence(29);

    Counter MISSING_BODY_COUNT = new Counter(30);

    /** Whether an operator has paused the outbound stream. */
    Flag STREAM_PAUSED = new Flag(31);

    /** The site's outbound limit in bytes per second, or 0 for none. */
    Quantity BANDWIDTH_LIMIT = new Quantity(32);

    /** The latest outbound stream ID under which a handshake completed. */
    Identifier VERIFIED_STREAM_ID = new Identifier(33);

    /** The latest inbound stream ID under which a mutation arrived. */
    Identifier RECEIVED_STREAM_ID = new Identifier(34);

    /** As {@link #INBOUND_VERDICT_FLOOR}, for this site's own writes. */
    Timestamp LOCAL_VERDICT_FLOOR = new Timestamp(35);

    /** The conflict records whose loser is this site's own write. */
    Counter LOCAL_CONFLICT_COUNT = new Counter(36);

    /** {@link #ELAPSED_CLOCK} minus the monotonic clock of the leader that logged it. */
    Quantity ELAPSED_CLOCK_OFFSET = new Quantity(37);

    /** The boot ID of the leader that logged {@link #ELAPSED_CLOCK}. */
    Identifier ELAPSED_CLOCK_BOOT_ID = new Identifier(38);

    /** No local write that is applied after {@link #BRANCH_LIMIT} was set has a timestamp up to this one. */
    Timestamp BRANCH_END_TIMESTAMP = new Timestamp(39);

    /** The timestamp up to which this side retained all its own writes when it last went backward. */
    Timestamp RETAINED_TIMESTAMP = new Timestamp(40);

    /** The wall time, in milliseconds, at which this side last found that it went backward, or 0. */
    Quantity HISTORY_LOSS_MILLIS = new Quantity(41);

    /** The highest CAS of a purged tombstone. */
    Timestamp CAS_FLOOR = new Timestamp(42);

    /** No version exceeds both this timestamp and {@link #HYBRID_CLOCK}; 0 if no such limit is known. */
    Timestamp FUTURE_VERSION_LIMIT = new Timestamp(43);

    /** Rises whenever {@link #HYBRID_CLOCK} returns from the future; 0 if it never has. */
    Identifier CLOCK_RETURN_ID = new Identifier(44);

    /** The highest {@link #CLOCK_RETURN_ID} that the other site has streamed. */
    Identifier PEER_CLOCK_RETURN_ID = new Identifier(45);

    /** The value of {@link #ELAPSED_CLOCK} at which the floor limit's period ends, or 0 before the first period. */
    Quantity FLOOR_LIMIT_PERIOD_END = new Quantity(46);

    /** The lowest difference between the running time and {@link #ELAPSED_CLOCK} in that period. */
    Quantity FLOOR_LIMIT_CURRENT_OFFSET = new Quantity(47);

    /** As {@link #FLOOR_LIMIT_CURRENT_OFFSET}, for the period before. */
    Quantity FLOOR_LIMIT_PREVIOUS_OFFSET = new Quantity(48);

    /** The sequence of the first conflict record that was added under cluster version 2, or 0. */
    Sequence FIRST_INDEXED_CONFLICT = new Sequence(49);

    /** During a merge after this side went backward, the part of {@link #PURGE_FLOOR} that precedes the loss, or 0. */
    Timestamp RETAINED_PURGE_FLOOR = new Timestamp(50);

    /** The ID of the latest feed epoch, or 0 if there is none. */
    Identifier FEED_EPOCH_ID = new Identifier(51);

    /** The highest loser among the conflict records from discarded replicas. */
    Timestamp REINSERTED_TIMESTAMP = new Timestamp(52);

    /** Whether the target stores every branch, because the partition has had an import or an untracked branch. */
    Flag IS_BRANCH_REPORTED = new Flag(53);

    /** The latest of this site's forgotten writes that the other site had received. */
    Timestamp RETURNED_TIMESTAMP = new Timestamp(54);

    /** Whether the leader's history was confirmed when its leadership began. */
    Flag IS_HISTORY_CONFIRMED = new Flag(55);

    /** The {@link #CHANGE_SEQUENCE} when a leadership last began on disks that may be old. */
    Sequence RESTART_CHANGE_SEQUENCE = new Sequence(56);

    /** The {@link #HYBRID_CLOCK} at that time, which only later arrivals exceed, or 0. */
    Timestamp RESTART_TIMESTAMP = new Timestamp(57);

    /** Whether the other site may hold versions from a fork of the history, until the merge with it ends. */
    Flag MAY_HAVE_FORKED = new Flag(58);

    /** The latest version that a merge took for purged while {@link #MAY_HAVE_FORKED} was set. */
    Timestamp UNPROVEN_PURGE_TIMESTAMP = new Timestamp(59);

    /** The sequence of the first conflict record in {@link Table#CONFLICT_RECORDS}, or 0. */
    Sequence FIRST_APPENDED_CONFLICT = new Sequence(60);

    /** The detection time, in milliseconds, from which {@link Table#CONFLICT_ZONES} has no zone. */
    Quantity CONFLICT_ZONES_END = new Quantity(61);

    int FIELD_COUNT = 62;

    int index();

    /** A field that is read as a {@code long}, so that the write path allocates nothing for it. */
    sealed interface Numeric extends HeaderField {}

    /** A number that may be overwritten. */
    sealed interface Assignable extends Numeric {}

    /** A number of items or events, which changes only by differences or by a reset before a recount. */
    record Counter(int index) implements Numeric {}

    /** A position in a mutation stream, the change feed or the conflict log. */
    record Sequence(int index) implements Assignable {}

    /** A value of the hybrid clock. */
    record Timestamp(int index) implements Assignable {}

    /** An identity, such as that of a stream or a leadership. */
    record Identifier(int index) implements Assignable {}

    /** An elapsed or wall time, a rate or a scan position. */
    record Quantity(int index) implements Assignable {}

    /** A boolean, stored as 0 or 1. */
    record Flag(int index) implements HeaderField {}

    /** One of {@code constants}, stored as its index in that list. */
    record Enumerated<E extends Enum<E>>(int index, List<E> constants) implements HeaderField {
        long encodeValue(E value) {
            return constants.indexOf(value);
        }

        E decodeValue(long code) {
            if (code < 0 || code >= constants.size()) {
                throw new MalformedDataException(
                        "unknown code in partition header field: index=%d, code=%d, constants=%s"
                                .formatted(index, code, constants));
            }
            return constants.get((int) code);
        }
    }
}
