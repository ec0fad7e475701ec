package io.twinsite.server.kv;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.twinsite.model.ByteReader;
import io.twinsite.model.Key;
import io.twinsite.model.MalformedDataException;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Update;
import io.twinsite.protocol.kv.KvFrame;
import io.twinsite.protocol.kv.KvOpcode;
import io.twinsite.protocol.kv.KvStatus;
import io.twinsite.server.gateway.ContentWrites;
import io.twinsite.server.security.Permission;
import io.twinsite.server.security.Principal;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Validates and authorizes a document command, and translates it into a store request. */
final class RequestDecoder {
    /** A store request, with the paths to extract from its response if the command is a lookup. */
    record Command(Request request, @Nullable PathLookup lookup) {}

    static final int PUT_EXTRAS_BYTES = 2 * Integer.BYTES;

    private static final int DEFAULT_LOCK_SECONDS = 15;

    /** The expiry with which an increment or a decrement requires an existing document. */
    private static final int EXPIRY_WITHOUT_CREATION = 0xFFFF_FFFF;

    private RequestDecoder() {}

    static boolean isDocumentCommand(int opcode) {
        return getPermission(opcode) != null;
    }

    /** Decodes a document command, or throws {@link RefusedException} or {@link MalformedDataException}. */
    static Command decodeCommand(KvFrame frame, Principal principal, KeyDecoder keyDecoder) {
        Permission permission = getPermission(frame.opcode());
        if (permission != null) {
            requirePermission(principal, permission);
        }
        validateDatatype(frame);
        boolean preservesExpiry = FramingItems.parsePreservesExpiry(
                frame.framing(),
                writesBody(frame.opcode()),
                writesBody(frame.opcode()) || frame.opcode() == KvOpcode.REMOVE);
        Key key = keyDecoder.decodeKey(frame.key());
        if (frame.opcode() == KvOpcode.LOOKUP_IN) {
            var lookup = PathLookup.decodeLookup(frame);
            return new Command(new Request.Get(key, lookup.includesBody()), lookup);
        }
        Request request = decodeRequest(frame, key, principal, preservesExpiry);
        long fence = FramingItems.findFence(frame.framing());
        return new Command(
                fence != Request.RenewFence.NO_FENCE && request instanceof Request.Write write
                        ? write.withFence(fence)
                        : request,
                null);
    }

    static void requirePermission(Principal principal, Permission permission) {
        if (!principal.hasPermission(permission)) {
            throw new RefusedException(KvStatus.NO_ACCESS, principal.describeDenial(permission));
        }
    }

    private static @Nullable Permission getPermission(int opcode) {
        return switch (opcode) {
            case KvOpcode.GET, KvOpcode.GET_METADATA, KvOpcode.LOOKUP_IN -> Permission.READ;
            case KvOpcode.MUTATE_IN -> Permission.IMPORT;
            case KvOpcode.UPSERT, KvOpcode.INSERT, KvOpcode.REPLACE, KvOpcode.REMOVE -> Permission.WRITE;
            case KvOpcode.INCREMENT, KvOpcode.DECREMENT, KvOpcode.GET_AND_LOCK, KvOpcode.UNLOCK -> Permission.WRITE;
            case KvOpcode.TOUCH, KvOpcode.GET_AND_TOUCH, KvOpcode.RENEW_FENCE, KvOpcode.MIGRATE -> Permission.WRITE;
            default -> null;
        };
    }

    private static Request decodeRequest(KvFrame frame, Key key, Principal principal, boolean preservesExpiry) {
        Condition putCondition = findPutCondition(frame.opcode());
        if (putCondition != null) {
            return decodePut(frame, key, putCondition, preservesExpiry);
        }
        return switch (frame.opcode()) {
            case KvOpcode.MUTATE_IN -> MutateInDecoder.decodeMutation(frame, key, principal, preservesExpiry);
            case KvOpcode.INCREMENT, KvOpcode.DECREMENT -> decodeIncrement(frame, key);
            case KvOpcode.MIGRATE -> decodeMigration(frame, key);
            case KvOpcode.GET_AND_LOCK -> decodeLock(frame, key);
            case KvOpcode.TOUCH, KvOpcode.GET_AND_TOUCH -> decodeTouch(frame, key);
            case KvOpcode.GET -> {
                requireOnlyExtras(frame, 0);
                yield Request.Get.ofContent(key);
            }
            case KvOpcode.GET_METADATA -> {
                requireOnlyExtras(frame, Math.min(frame.extras().length, 1));
                yield new Request.Get(key, false);
            }
            case KvOpcode.REMOVE -> {
                requireOnlyExtras(frame, 0);
                yield new Request.Write(key, new Update.Delete(), selectCondition(frame.cas(), Condition.EXISTS));
            }
            case KvOpcode.RENEW_FENCE -> {
                requireOnlyExtras(frame, 0);
                yield new Request.RenewFence(
                        key, frame.cas(), ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE));
            }
            case KvOpcode.UNLOCK -> {
                requireOnlyExtras(frame, 0);
                yield new Request.Unlock(key, frame.cas());
            }
            default -> throw new IllegalStateException("not a document command: opcode=" + frame.opcode());
        };
    }

    /** Returns the condition of a put without a CAS, or null if {@code opcode} is no put. */
    static @Nullable Condition findPutCondition(int opcode) {
        return switch (opcode) {
            case KvOpcode.UPSERT -> Condition.NONE;
            case KvOpcode.INSERT -> Condition.ABSENT;
            case KvOpcode.REPLACE -> Condition.EXISTS;
            default -> null;
        };
    }

    /** Returns a frame's CAS as a condition, or {@code conditionWithoutCas} if it has none. */
    static Condition selectCondition(long cas, Condition conditionWithoutCas) {
        if (cas == 0) {
            return conditionWithoutCas;
        }
        if (conditionWithoutCas.kind() == Condition.Kind.ABSENT) {
            throw new MalformedDataException("an insert must have no CAS: cas=" + Long.toUnsignedString(cas));
        }
        return Condition.ofCas(SpringDataCas.decodeCas(cas));
    }

    static boolean isDatatypeSupported(int datatype) {
        return datatype <= KvFrame.DATATYPE_JSON;
    }

    private static boolean writesBody(int opcode) {
        return findPutCondition(opcode) != null
                || opcode == KvOpcode.MUTATE_IN
                || opcode == KvOpcode.INCREMENT
                || opcode == KvOpcode.DECREMENT;
    }

    private static Request decodePut(KvFrame frame, Key key, Condition conditionWithoutCas, boolean preservesExpiry) {
        requireLength("extras_bytes", frame.extras(), PUT_EXTRAS_BYTES);
        var extras = new ByteReader(frame.extras());
        int flags = extras.readInt();
        return new Request.Write(
                        key, new Update.Put(flags, frame.value()), selectCondition(frame.cas(), conditionWithoutCas))
                .withExpiry(KvExpiry.decodeExpiry(extras.readInt(), preservesExpiry));
    }

    private static Request decodeMigration(KvFrame frame, Key key) {
        requireLength("extras_bytes", frame.extras(), Long.BYTES + 1);
        var extras = new ByteReader(frame.extras());
        var condition = Condition.ofMigration(extras.readLong(), extras.readBoolean());
        return frame.value().length == 0
                ? new Request.Write(key, new Update.Delete(), condition)
                : ContentWrites.createWrite(key, ContentWrites.decodeContent(frame.value()), condition);
    }

    private static Request decodeIncrement(KvFrame frame, Key key) {
        requireOnlyExtras(frame, 2 * Long.BYTES + Integer.BYTES);
        var extras = new ByteReader(frame.extras());
        var increment =
                new Update.Increment(extras.readLong(), frame.opcode() == KvOpcode.DECREMENT, extras.readLong());
        int expiry = extras.readInt();
        if (expiry == EXPIRY_WITHOUT_CREATION) {
            return new Request.Write(key, increment, selectCondition(frame.cas(), Condition.EXISTS));
        }
        return new Request.Write(key, increment, selectCondition(frame.cas(), Condition.NONE))
                .withExpiry(KvExpiry.decodeExpiry(expiry, /* isPreserving= */ true));
    }

    private static Request decodeTouch(KvFrame frame, Key key) {
        requireOnlyExtras(frame, Integer.BYTES);
        var expiry = KvExpiry.decodeExpiry(new ByteReader(frame.extras()).readInt(), /* isPreserving= */ false);
        return Request.Write.ofTouch(key, expiry, /* returnsDocument= */ frame.opcode() == KvOpcode.GET_AND_TOUCH)
                .withCondition(selectCondition(frame.cas(), Condition.EXISTS));
    }

    private static Request decodeLock(KvFrame frame, Key key) {
        requireOnlyExtras(frame, Integer.BYTES);
        long seconds = Integer.toUnsignedLong(new ByteReader(frame.extras()).readInt());
        return new Request.Lock(key, SECONDS.toMillis(seconds == 0 ? DEFAULT_LOCK_SECONDS : seconds));
    }

    private static void validateDatatype(KvFrame frame) {
        if (!isDatatypeSupported(frame.datatype())) {
            throw new RefusedException(
                    KvStatus.NOT_SUPPORTED, "datatype must be raw or JSON: datatype=" + frame.datatype());
        }
    }

    private static void requireOnlyExtras(KvFrame frame, int extrasLength) {
        requireLength("extras_bytes", frame.extras(), extrasLength);
        requireLength("value_bytes", frame.value(), 0);
    }

    private static void requireLength(String parameter, byte[] part, int expectedLength) {
        if (part.length != expectedLength) {
            throw new MalformedDataException("frame does not match its command: %s=%d, expected=%d"
                    .formatted(parameter, part.length, expectedLength));
        }
    }
}
