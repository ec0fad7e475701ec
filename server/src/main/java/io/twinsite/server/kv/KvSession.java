package io.twinsite.server.kv;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinsite.model.MalformedDataException;
import io.twinsite.protocol.kv.KvFeature;
import io.twinsite.protocol.kv.KvFrame;
import io.twinsite.protocol.kv.KvOpcode;
import io.twinsite.protocol.kv.KvStatus;
import io.twinsite.protocol.kv.ScramKeys;
import io.twinsite.server.security.Authenticator;
import io.twinsite.server.security.Principal;
import io.twinsite.server.security.ScramServer;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One connection's handshake: feature negotiation, authentication and bucket selection. */
final class KvSession {
    private static final String PROTOCOL_VERSION = "7.2.0-twinsite";
    private static final String PLAIN_MECHANISM = "PLAIN";
    private static final Set<Integer> SUPPORTED_FEATURES = Set.of(
            KvFeature.MUTATION_TOKENS,
            KvFeature.ATTRIBUTES,
            KvFeature.EXTENDED_ERRORS,
            KvFeature.SELECT_BUCKET,
            KvFeature.JSON,
            KvFeature.DUPLEX,
            KvFeature.CONFIG_PUSH,
            KvFeature.UNORDERED_EXECUTION,
            KvFeature.FRAMED_REQUESTS,
            KvFeature.SYNCHRONOUS_REPLICATION,
            KvFeature.COLLECTIONS,
            KvFeature.PRESERVE_EXPIRY,
            KvFeature.VIRTUAL_ATTRIBUTES,
            KvFeature.KNOWN_REVISION,
            KvFeature.REVISION_PUSH,
            KvFeature.VERSION_VECTORS,
            KvFeature.SERVER_TIMES);

    private final Authenticator authenticator;
    private final boolean tls;
    private final String bucket;
    private final BitSet features = new BitSet();
    private @Nullable ScramServer scramExchange;
    private @Nullable Principal principal;
    private boolean bucketSelected;
    private ResponseOptions responseOptions = ResponseOptions.DEFAULTS;

    KvSession(Authenticator authenticator, boolean tls, String bucket) {
        this.authenticator = authenticator;
        this.tls = tls;
        this.bucket = bucket;
    }

    KvFrame answerCommand(KvFrame request, ReplyFactory reply) {
        return switch (request.opcode()) {
            case KvOpcode.NOOP -> reply.createResponse(KvStatus.SUCCESS);
            case KvOpcode.VERSION -> reply.createResponse(KvStatus.SUCCESS, PROTOCOL_VERSION.getBytes(UTF_8));
            case KvOpcode.HELLO -> {
                byte[] acceptedFeatures = negotiateFeatures(request.value());
                responseOptions = new ResponseOptions(
                        hasFeature(KvFeature.VERSION_VECTORS),
                        hasFeature(KvFeature.MUTATION_TOKENS),
                        hasFeature(KvFeature.EXTENDED_ERRORS),
                        SpringDataCas.isJavaSdk(request.key()));
                yield reply.createResponse(KvStatus.SUCCESS, acceptedFeatures);
            }
            case KvOpcode.GET_ERROR_MAP -> reply.createJsonResponse(KvStatus.SUCCESS, ErrorMap.JSON);
            case KvOpcode.SASL_LIST_MECHANISMS ->
                reply.createResponse(KvStatus.SUCCESS, listMechanisms().getBytes(UTF_8));
            case KvOpcode.SASL_AUTH -> startAuthentication(request, reply);
            case KvOpcode.SASL_STEP -> reply.createResponse(KvStatus.SUCCESS, finishScram(request.value()));
            case KvOpcode.SELECT_BUCKET -> {
                selectBucket(new String(request.key(), UTF_8));
                yield reply.createResponse(KvStatus.SUCCESS);
            }
            default ->
                reply.createError(
                        KvStatus.UNKNOWN_COMMAND,
                        "command is not supported: opcode=0x%02x".formatted(request.opcode()));
        };
    }

    boolean hasFeature(int feature) {
        return features.get(feature);
    }

    ResponseOptions getResponseOptions() {
        return responseOptions;
    }

    boolean isAuthenticated() {
        return principal != null;
    }

    void clearPrincipal() {
        principal = null;
    }

    String getBucket() {
        return bucket;
    }

    boolean isBucketSelected() {
        return bucketSelected;
    }

    Principal requirePrincipal() {
        if (principal == null) {
            throw new RefusedException(KvStatus.NO_ACCESS, "connection is not authenticated");
        }
        return principal;
    }

    void requireBucket() {
        if (!bucketSelected) {
            throw new RefusedException(KvStatus.NO_BUCKET, "no bucket is selected: expected=" + bucket);
        }
    }

    /** Returns whether the client accepts responses in any order. DCP clients do not. */
    boolean isUnordered() {
        return hasFeature(KvFeature.UNORDERED_EXECUTION);
    }

    /** A client that matches responses by position would attribute them to the wrong document commands. */
    void requireUnordered() {
        if (!isUnordered()) {
            throw new RefusedException(
                    KvStatus.NOT_SUPPORTED,
                    "HELLO must negotiate unordered execution: feature=0x%02x"
                            .formatted(KvFeature.UNORDERED_EXECUTION));
        }
    }

    private byte[] negotiateFeatures(byte[] requestedFeatures) {
        if (requestedFeatures.length % Short.BYTES != 0) {
            throw new MalformedDataException(
                    "HELLO must list 2-byte features: value_bytes=" + requestedFeatures.length);
        }
        features.clear();
        var input = ByteBuffer.wrap(requestedFeatures);
        while (input.hasRemaining()) {
            int feature = input.getShort();
            if (SUPPORTED_FEATURES.contains(feature)) {
                features.set(feature);
            }
        }
        var accepted = ByteBuffer.allocate(features.cardinality() * Short.BYTES);
        features.stream().forEach(feature -> accepted.putShort((short) feature));
        return accepted.array();
    }

    // PLAIN sends the password, and is what the SDKs use over TLS.
    private String listMechanisms() {
        return tls ? ScramKeys.MECHANISM + " " + PLAIN_MECHANISM : ScramKeys.MECHANISM;
    }

    private KvFrame startAuthentication(KvFrame request, ReplyFactory reply) {
        principal = null;
        scramExchange = null;
        var mechanism = new String(request.key(), UTF_8);
        if (mechanism.equals(ScramKeys.MECHANISM)) {
            scramExchange = new ScramServer(authenticator, request.value());
            return reply.createResponse(KvStatus.AUTH_CONTINUE, scramExchange.getChallenge());
        }
        if (tls && mechanism.equals(PLAIN_MECHANISM)) {
            principal = authenticatePlain(request.value());
            return reply.createResponse(KvStatus.SUCCESS);
        }
        throw new RefusedException(
                KvStatus.AUTH_ERROR,
                "mechanism is not supported: mechanism=%s, supported=%s".formatted(mechanism, listMechanisms()));
    }

    // RFC 4616: authorization identity, username and password, separated by NUL.
    private Principal authenticatePlain(byte[] message) {
        String[] fields = new String(message, UTF_8).split("\0", -1);
        if (fields.length != 3 || !(fields[0].isEmpty() || fields[0].equals(fields[1]))) {
            throw createAuthenticationFailure();
        }
        return authenticator
                .authenticatePassword(fields[1], fields[2])
                .orElseThrow(KvSession::createAuthenticationFailure);
    }

    private byte[] finishScram(byte[] message) {
        ScramServer exchange = scramExchange;
        scramExchange = null;
        if (exchange == null) {
            throw new RefusedException(KvStatus.AUTH_ERROR, "SASL_STEP must follow SASL_AUTH");
        }
        var success = exchange.verifyProof(message).orElseThrow(KvSession::createAuthenticationFailure);
        principal = success.principal();
        return success.finalMessage();
    }

    private static RefusedException createAuthenticationFailure() {
        return new RefusedException(KvStatus.AUTH_ERROR, "username or password is invalid");
    }

    private void selectBucket(String name) {
        requirePrincipal();
        bucketSelected = false;
        // The SDKs take NOT_FOUND for a bucket that this node has yet to open, and keep retrying.
        if (!name.equals(bucket)) {
            throw new RefusedException(
                    KvStatus.NO_ACCESS, "bucket does not exist: bucket=%s, expected=%s".formatted(name, bucket));
        }
        bucketSelected = true;
    }
}
