package io.twinsite.server.kv;

/** The commands of the Database Change Protocol (DCP). */
final class DcpOpcode {
    // From the consumer.
    static final int GET_SEQUENCES = 0x48;
    static final int OPEN = 0x50;
    static final int CLOSE_STREAM = 0x52;
    static final int REQUEST_STREAM = 0x53;
    static final int GET_FAILOVER_LOG = 0x54;
    static final int ACKNOWLEDGE_BUFFER = 0x5d;
    static final int CONTROL = 0x5e;
    static final int OBSERVE_SEQUENCE = 0x91;

    // From the producer.
    static final int STREAM_END = 0x55;
    static final int SNAPSHOT_MARKER = 0x56;
    static final int MUTATION = 0x57;
    static final int DELETION = 0x58;
    static final int EXPIRATION = 0x59;
    static final int NOOP = 0x5c;
    static final int SYSTEM_EVENT = 0x5f;
    static final int SEQUENCE_ADVANCED = 0x64;

    private DcpOpcode() {}
}
