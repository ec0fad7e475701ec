package io.twinsite.server.kv;

import static io.twinsite.protocol.kv.KvFrame.NO_BYTES;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.twinsite.model.Attributes;
import io.twinsite.model.ByteReader;
import io.twinsite.model.Document;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.MalformedDataException;
import io.twinsite.partition.api.AttributePath;
import io.twinsite.partition.api.Response;
import io.twinsite.protocol.http.ApiJson;
import io.twinsite.protocol.http.VectorJson;
import io.twinsite.protocol.http.VersionJson;
import io.twinsite.protocol.kv.KvFrame;
import io.twinsite.protocol.kv.KvOpcode;
import io.twinsite.protocol.kv.KvStatus;
import io.twinsite.protocol.kv.PathResult;
import io.twinsite.protocol.kv.PathSpec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@code lookupIn} command: paths that are extracted from one read of a document.
 *
 * @param accessDeleted whether a tombstone counts as a document
 */
record AttributeLookup(List<PathSpec> specs, boolean includesBody, boolean accessDeleted) {
    private static final String VERSION_ATTRIBUTE = "_vv";
    private static final String QUEUE_ATTRIBUTE = "$queued_writes";

    private record VersionAttribute(VersionJson version, VectorJson vector) {}

    static AttributeLookup decodeLookup(KvFrame frame) {
        int documentFlags = PathOptions.readDocumentFlags(new ByteReader(frame.extras()), PathOptions.ACCESS_DELETED);
        List<PathSpec> specs = PathSpec.decodeSpecs(KvOpcode.LOOKUP_IN, frame.value());
        boolean includesBody = false;
        for (PathSpec spec : specs) {
            PathOptions.requireSupportedFlags("path_flags", spec.flags(), PathSpec.FLAG_ATTRIBUTE);
            if (spec.isAttribute()) {
                validateAttributeSpec(spec);
            } else if (spec.operation() == PathSpec.GET_BODY && spec.path().isEmpty() && !includesBody) {
                includesBody = true;
            } else {
                throw PathOptions.refuseSpec(spec);
            }
        }
        return new AttributeLookup(specs, includesBody, documentFlags != 0);
    }

    KvFrame createResponse(ReplyFactory reply, Response.Found found) {
        boolean deleted = found.document().metadata().deleted();
        // "Not found" in answer to the queue attribute therefore also means that nothing is queued.
        boolean reportsQueue = found.queuedWriteCount() > 0 && specs.stream().anyMatch(AttributeLookup::isQueueSpec);
        if (deleted && !accessDeleted && !reportsQueue) {
            return reply.createResponse(KvStatus.NOT_FOUND);
        }
        int status = deleted ? KvStatus.SUCCESS_DELETED : KvStatus.SUCCESS;
        var results = new ArrayList<PathResult>(specs.size());
        for (PathSpec spec : specs) {
            PathResult result = evaluateSpec(spec, found);
            results.add(result);
            if (result.status() != KvStatus.SUCCESS) {
                status = deleted ? KvStatus.MULTI_PATH_FAILURE_DELETED : KvStatus.MULTI_PATH_FAILURE;
            }
        }
        return reply.createResponse(status, found.getVisibleCas(), NO_BYTES, PathResult.encodeResults(results));
    }

    private static void validateAttributeSpec(PathSpec spec) {
        if (spec.operation() != PathSpec.GET && spec.operation() != PathSpec.EXISTS) {
            throw PathOptions.refuseSpec(spec);
        }
        if (spec.path().startsWith("$") && !isQueueSpec(spec)) {
            throw new RefusedException(
                    KvStatus.NOT_SUPPORTED, "virtual attribute is not supported: path=" + spec.path());
        }
    }

    private static boolean isQueueSpec(PathSpec spec) {
        return spec.path().equals(QUEUE_ATTRIBUTE);
    }

    private static PathResult evaluateSpec(PathSpec spec, Response.Found found) {
        Document document = found.document();
        if (!spec.isAttribute()) {
            return new PathResult(KvStatus.SUCCESS, document.content().body());
        }
        PathResult result = isQueueSpec(spec)
                ? new PathResult(
                        KvStatus.SUCCESS,
                        Long.toString(found.queuedWriteCount()).getBytes(UTF_8))
                : readPath(document, spec.path());
        return spec.operation() == PathSpec.EXISTS ? PathResult.ofStatus(result.status()) : result;
    }

    private static PathResult readPath(Document document, String path) {
        List<String> names;
        try {
            names = AttributePath.parse(path);
        } catch (MalformedDataException _) {
            return PathResult.ofStatus(KvStatus.PATH_INVALID);
        }
        String json = findAttribute(document, names.getFirst());
        if (json == null) {
            return PathResult.ofStatus(KvStatus.PATH_NOT_FOUND);
        }
        try {
            return extractField(json, names.subList(1, names.size()));
        } catch (IOException e) {
            throw new UncheckedIOException("stored attribute is not JSON: name=" + names.getFirst(), e);
        }
    }

    /** Returns the field's original text, because a JSON tree would reformat its numbers. */
    private static PathResult extractField(String json, List<String> fieldNames) throws IOException {
        if (fieldNames.isEmpty()) {
            return new PathResult(KvStatus.SUCCESS, json.getBytes(UTF_8));
        }
        try (JsonParser parser = ApiJson.MAPPER.createParser(json)) {
            parser.nextToken();
            for (String name : fieldNames) {
                if (!parser.isExpectedStartObjectToken()) {
                    return PathResult.ofStatus(KvStatus.PATH_MISMATCH);
                }
                if (!advanceToField(parser, name)) {
                    return PathResult.ofStatus(KvStatus.PATH_NOT_FOUND);
                }
            }
            int startOffset = (int) parser.currentTokenLocation().getCharOffset();
            parser.skipChildren().finishToken();
            String field =
                    json.substring(startOffset, (int) parser.currentLocation().getCharOffset());
            return new PathResult(KvStatus.SUCCESS, field.getBytes(UTF_8));
        }
    }

    /** Moves from the start of an object to the value of its field {@code name}, and returns whether there is one. */
    private static boolean advanceToField(JsonParser parser, String name) throws IOException {
        while (parser.nextValue() != JsonToken.END_OBJECT) {
            if (name.equals(parser.currentName())) {
                return true;
            }
            parser.skipChildren();
        }
        return false;
    }

    private static @Nullable String findAttribute(Document document, String name) {
        DocumentMetadata metadata = document.metadata();
        if (name.equals(VERSION_ATTRIBUTE)) {
            var attribute = new VersionAttribute(
                    VersionJson.fromVersion(metadata.version()), VectorJson.fromVector(metadata.vector()));
            return new String(ApiJson.toBytes(attribute), UTF_8);
        }
        Attributes attributes = Attributes.isLocalName(name)
                ? metadata.localAttributes()
                : document.content().userAttributes();
        return attributes.findJson(name);
    }
}
