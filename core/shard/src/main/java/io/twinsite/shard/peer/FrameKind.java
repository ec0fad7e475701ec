package io.twinsite.shard.peer;

import io.twinsite.model.MalformedDataException;

/** Selects the receiver of a node-to-node frame. The codes are part of the wire format. */
public enum FrameKind {
    RAFT(1),
    STREAM(2),
    ANNOUNCEMENT(3),
    RPC_REQUEST(4),
    RPC_RESPONSE(5),
    SPACE_REPORT(6),
    FORWARDED_REQUESTS(50),
    FORWARDED_RESPONSES(51),
    RECORD_REPAIR(7),
    RANGE_REPAIR(8),
    REPLY_BATCH(20),
    HANDOVER_LEASE(21),
    RUNNING_TIME(9),
    HEALTH_PROBE(30),
    PROGRESS_REQUEST(40),
    PROGRESS_REPORT(41),
    MONOTONIC_TIME(42);

    private static final FrameKind[] KINDS = values();

    private final int code;

    FrameKind(int code) {
        this.code = code;
    }

    public static FrameKind fromCode(int code) {
        for (FrameKind kind : KINDS) {
            if (kind.code == code) {
                return kind;
            }
        }
        throw new MalformedDataException("unknown frame kind: code=" + code);
    }

    public int getCode() {
        return code;
    }
}
