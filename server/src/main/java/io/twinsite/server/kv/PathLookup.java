package io.twinsite.server.kv;

import static io.twinsite.protocol.kv.KvFrame.NO_BYTES;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.StreamReadConstraints;
import io.twinsite.model.Attributes;
import io.twinsite.model.ByteReader;
import io.twinsite.model.Limits;
import io.twinsite.model.MalformedDataException;
import io.twinsite.partition.api.AttributePath;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Verdict;
import io.twinsite.partition.json.JsonLookup;
import io.twinsite.partition.json.JsonPath;
import io.twinsite.partition.json.PathException;
import io.twinsite.protocol.http.ApiJson;
import io.twinsite.protocol.kv.KvFrame;
import io.twinsite.protocol.kv.KvOpcode;
import io.twinsite.protocol.kv.KvStatus;
import io.twinsite.protocol.kv.PathResult;
import io.twinsite.protocol.kv.PathSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A {@code lookupIn} command: paths that are extracted from one read of a document, or one write's verdict.
 *
 * @param accessDeleted whether a tombstone counts as a document
 */
record PathLookup(List<PathSpec> specs, boolean includesBody, boolean accessDeleted) {
    /** Overlapping paths could otherwise return the body once each. */
    private static final int MAX_RESULT_BYTES = 2 * Limits.MAX_BODY_BYTES;

    private static final String FLAGS_PATH = VirtualAttributes.DOCUMENT + ".flags";
    private static final List<String> GET_WITH_EXPIRY_PATHS =
            List.of(VirtualAttributes.DOCUMENT + ".exptime", FLAGS_PATH, "");

    static PathLookup decodeLookup(KvFrame frame) {
        int documentFlags = PathOptions.readDocumentFlags(new ByteReader(frame.extras()), PathOptions.ACCESS_DELETED);
        List<PathSpec> specs = PathSpec.decodeSpecs(KvOpcode.LOOKUP_IN, frame.value());
        TransactionGuard.validateLookup(specs, documentFlags != 0);
        boolean includesBody = false;
        for (PathSpec spec : specs) {
            validateSpec(spec, specs.size());
            includesBody |= !spec.isAttribute() || VirtualAttributes.needsBody(spec.path());
        }
        return new PathLookup(specs, includesBody, documentFlags != 0);
    }

    /** Returns the timestamp of the write whose verdict this command asks for, or null. */
    @Nullable
    Long findVerdictTimestamp() {
        return isVerdictSpec(specs.getFirst())
                ? VirtualAttributes.parseVerdictTimestamp(specs.getFirst().path())
                : null;
    }

    boolean parsesBody() {
        return specs.stream().anyMatch(PathLookup::isInsideBody);
    }

    static KvFrame createVerdictResponse(ReplyFactory reply, Verdict verdict) {
        var result =
                new PathResult(KvStatus.SUCCESS, ApiJson.toBytes(verdict.name().toLowerCase(Locale.ROOT)));
        return reply.createResponse(KvStatus.SUCCESS, PathResult.encodeResults(List.of(result)));
    }

    KvFrame createResponse(ReplyFactory reply, Response.Found found, long visibleCas, boolean isJavaSdk) {
        boolean deleted = found.document().metadata().deleted();
        // "Not found" in answer to the queue attribute therefore also means that nothing is queued.
        boolean reportsQueue = found.queuedWriteCount() > 0 && specs.stream().anyMatch(PathLookup::isQueueSpec);
        if (deleted && !accessDeleted && !reportsQueue) {
            return reply.createResponse(KvStatus.NOT_FOUND);
        }
        int status = deleted ? KvStatus.SUCCESS_DELETED : KvStatus.SUCCESS;
        byte[] body = found.document().content().body();
        JsonLookup bodyLookup = null;
        var results = new ArrayList<PathResult>(specs.size());
        int resultBytes = 0;
        for (PathSpec spec : specs) {
            PathResult result;
            if (isInsideBody(spec)) {
                bodyLookup = bodyLookup == null ? createBodyLookup(body) : bodyLookup;
                result = readPath(bodyLookup, spec.operation(), JsonPath.parse(spec.path()));
                if (isBodyFailure(result) && specs.stream().allMatch(PathLookup::isProjectionSpec)) {
                    // The Node.js SDK ignores the status of each path of a projection, and would return no fields.
                    return reply.createResponse(result.status());
                }
            } else if (isJavaSdk && spec.path().equals(FLAGS_PATH) && isGetWithExpiry()) {
                // That call of the SDK parses the flags as a signed integer.
                result = new PathResult(
                        KvStatus.SUCCESS,
                        ApiJson.toBytes(found.document().content().flags()));
            } else {
                result = spec.isAttribute() ? readAttribute(spec, found) : new PathResult(KvStatus.SUCCESS, body);
            }
            results.add(result);
            resultBytes += result.value().length;
            if (resultBytes > MAX_RESULT_BYTES) {
                return reply.createError(
                        KvStatus.TOO_LARGE,
                        "results are too large: result_bytes=%d, limit=%d".formatted(resultBytes, MAX_RESULT_BYTES));
            }
            if (result.status() != KvStatus.SUCCESS) {
                status = deleted ? KvStatus.MULTI_PATH_FAILURE_DELETED : KvStatus.MULTI_PATH_FAILURE;
            }
        }
        return reply.createResponse(status, visibleCas, NO_BYTES, PathResult.encodeResults(results));
    }

    private boolean isGetWithExpiry() {
        return specs.stream().map(PathSpec::path).toList().equals(GET_WITH_EXPIRY_PATHS)
                && specs.get(GET_WITH_EXPIRY_PATHS.indexOf(FLAGS_PATH)).operation() == PathSpec.GET;
    }

    private JsonLookup createBodyLookup(byte[] body) {
        List<JsonPath> paths = specs.stream()
                .filter(PathLookup::isInsideBody)
                .map(spec -> JsonPath.parse(spec.path()))
                .toList();
        return new JsonLookup(body, paths, JsonPath.MAX_DEPTH);
    }

    private static void validateSpec(PathSpec spec, int specCount) {
        PathOptions.requireSupportedFlags("path_flags", spec.flags(), PathSpec.FLAG_ATTRIBUTE);
        boolean isSupported = switch (spec.operation()) {
            case PathSpec.GET, PathSpec.EXISTS, PathSpec.COUNT -> true;
            case PathSpec.GET_BODY -> !spec.isAttribute() && spec.path().isEmpty();
            default -> false;
        };
        if (!isSupported) {
            throw PathOptions.refuseSpec(spec);
        }
        if (isVerdictSpec(spec)) {
            if (specCount > 1 || spec.operation() != PathSpec.GET) {
                throw new MalformedDataException("a verdict needs a lookup with a single get: path=" + spec.path());
            }
        } else if (spec.isAttribute()) {
            VirtualAttributes.requireSupportedPath(spec.path());
        }
    }

    private static boolean isInsideBody(PathSpec spec) {
        return !spec.isAttribute() && spec.operation() != PathSpec.GET_BODY;
    }

    private static boolean isBodyFailure(PathResult result) {
        return result.status() == KvStatus.BODY_NOT_JSON || result.status() == KvStatus.BODY_TOO_DEEP;
    }

    private static boolean isProjectionSpec(PathSpec spec) {
        return isInsideBody(spec) || (spec.isAttribute() && spec.path().startsWith(VirtualAttributes.DOCUMENT));
    }

    private static boolean isQueueSpec(PathSpec spec) {
        return spec.isAttribute() && spec.path().equals(VirtualAttributes.QUEUE);
    }

    private static boolean isVerdictSpec(PathSpec spec) {
        return spec.isAttribute() && spec.path().startsWith(VirtualAttributes.VERDICT_PREFIX);
    }

    private static PathResult readAttribute(PathSpec spec, Response.Found found) {
        List<String> names;
        try {
            names = AttributePath.parse(spec.path());
        } catch (MalformedDataException _) {
            return PathResult.ofStatus(KvStatus.PATH_INVALID);
        }
        byte[] version = spec.operation() == PathSpec.GET ? VirtualAttributes.findVersionJson(names, found) : null;
        if (version != null) {
            return new PathResult(KvStatus.SUCCESS, version);
        }
        byte[] json = findAttribute(names.getFirst(), found);
        if (json == null) {
            return PathResult.ofStatus(KvStatus.PATH_NOT_FOUND);
        }
        if (names.size() == 1 && spec.operation() != PathSpec.COUNT) {
            return new PathResult(KvStatus.SUCCESS, spec.operation() == PathSpec.GET ? json : NO_BYTES);
        }
        var path = JsonPath.ofNames(names.subList(1, names.size()));
        var lookup = new JsonLookup(json, List.of(path), StreamReadConstraints.DEFAULT_MAX_DEPTH + JsonPath.MAX_DEPTH);
        return readPath(lookup, spec.operation(), path);
    }

    private static PathResult readPath(JsonLookup lookup, int operation, JsonPath path) {
        try {
            byte[] value = NO_BYTES;
            switch (operation) {
                case PathSpec.GET -> value = lookup.readValue(path);
                case PathSpec.COUNT ->
                    value = Integer.toString(lookup.countMembers(path)).getBytes(UTF_8);
                default -> lookup.requireValue(path);
            }
            return new PathResult(KvStatus.SUCCESS, value);
        } catch (PathException exception) {
            return PathResult.ofStatus(ResponseEncoder.getStatus(exception.getCode()));
        }
    }

    private static byte @Nullable [] findAttribute(String name, Response.Found found) {
        Attributes attributes = Attributes.isLocalName(name)
                ? found.document().metadata().localAttributes()
                : found.document().content().userAttributes();
        String json = attributes.findJson(name);
        return json == null ? VirtualAttributes.findJson(name, found) : json.getBytes(UTF_8);
    }
}
