package io.twinsite.server.kv;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinsite.model.MalformedDataException;
import io.twinsite.protocol.kv.KvFeature;
import io.twinsite.protocol.kv.KvFrame;
import io.twinsite.protocol.kv.KvStatus;
import java.nio.ByteBuffer;
import java.time.Duration;

/** What one DCP consumer has negotiated. */
final class DcpSettings {
    private static final int PRODUCER_FLAG = 0x01;
    private static final int ATTRIBUTES_FLAG = 0x04;
    private static final int NO_BODY_FLAG = 0x08;
    private static final int DELETE_TIMES_FLAG = 0x20;
    private static final int SUPPORTED_FLAGS = PRODUCER_FLAG | ATTRIBUTES_FLAG | NO_BODY_FLAG | DELETE_TIMES_FLAG;

    private final int flags;
    private final boolean hasCollections;
    private long bufferBytes;
    private boolean sendsNoops;
    private Duration noopInterval = Duration.ofSeconds(20);
    private boolean sendsExpirations;
    private boolean endsClosedStreams;

    private DcpSettings(int flags, boolean hasCollections) {
        this.flags = flags;
        this.hasCollections = hasCollections;
    }

    static DcpSettings fromOpenRequest(KvFrame request, KvSession session) {
        int flags = requireExtras(request, 2 * Integer.BYTES).getInt(Integer.BYTES);
        if ((flags & PRODUCER_FLAG) == 0 || (flags & ~SUPPORTED_FLAGS) != 0) {
            throw new RefusedException(
                    KvStatus.NOT_SUPPORTED,
                    "DCP is read-only, and needs the producer flag: flags=0x%x, supported=0x%x"
                            .formatted(flags, SUPPORTED_FLAGS));
        }
        return new DcpSettings(flags, session.hasFeature(KvFeature.COLLECTIONS));
    }

    static ByteBuffer requireExtras(KvFrame request, int sizeBytes) {
        if (request.extras().length != sizeBytes) {
            throw new MalformedDataException("extras have the wrong length: opcode=0x%02x, extras_bytes=%d, expected=%d"
                    .formatted(request.opcode(), request.extras().length, sizeBytes));
        }
        return ByteBuffer.wrap(request.extras());
    }

    void applyControl(KvFrame request) {
        var name = new String(request.key(), UTF_8);
        var value = new String(request.value(), UTF_8);
        switch (name) {
            case "connection_buffer_size" -> bufferBytes = parseCount(name, value, 0);
            case "enable_noop" -> sendsNoops = parseFlag(name, value);
            case "set_noop_interval" -> noopInterval = Duration.ofSeconds(parseCount(name, value, 1));
            case "enable_expiry_opcode" -> sendsExpirations = parseFlag(name, value);
            case "send_stream_end_on_client_close_stream" -> endsClosedStreams = parseFlag(name, value);
            // These permit or suggest a behavior, and oblige the producer to nothing.
            case "set_priority", "supports_cursor_dropping", "backfill_order", "enable_out_of_order_snapshots" -> {}
            default -> throw new RefusedException(KvStatus.NOT_SUPPORTED, "DCP control is not supported: name=" + name);
        }
    }

    /** Returns how many bytes the consumer may leave unacknowledged. */
    long getBufferBytes() {
        return bufferBytes == 0 ? Long.MAX_VALUE : bufferBytes;
    }

    boolean isNoopDue(long idleNanos) {
        return sendsNoops && idleNanos >= noopInterval.toNanos();
    }

    boolean hasCollections() {
        return hasCollections;
    }

    boolean sendsAttributes() {
        return (flags & ATTRIBUTES_FLAG) != 0;
    }

    boolean sendsBodies() {
        return (flags & NO_BODY_FLAG) == 0;
    }

    boolean sendsDeleteTimes() {
        return (flags & DELETE_TIMES_FLAG) != 0 || hasCollections || sendsExpirations;
    }

    boolean sendsExpirations() {
        return sendsExpirations;
    }

    boolean endsClosedStreams() {
        return endsClosedStreams;
    }

    private static boolean parseFlag(String name, String value) {
        if (!value.equals("true") && !value.equals("false")) {
            throw new MalformedDataException("%1$s must be true or false: %1$s=%2$s".formatted(name, value));
        }
        return value.equals("true");
    }

    private static long parseCount(String name, String value, long minimum) {
        if (!value.matches("[0-9]{1,10}") || Long.parseLong(value) < minimum || Long.parseLong(value) >= 1L << 32) {
            throw new MalformedDataException(
                    "%1$s must be a 32-bit integer of at least %2$d: %1$s=%3$s".formatted(name, minimum, value));
        }
        return Long.parseLong(value);
    }
}
