package io.twinsite.server.kv;

import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.MalformedDataException;
import io.twinsite.partition.api.Response;
import io.twinsite.protocol.http.ApiJson;
import io.twinsite.protocol.http.VectorJson;
import io.twinsite.protocol.http.VersionJson;
import io.twinsite.protocol.kv.KvStatus;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The read-only attributes that a node computes. */
final class VirtualAttributes {
    static final String QUEUE = "$queued_writes";

    /** Followed by the timestamp of a write. */
    static final String VERDICT_PREFIX = "$verdict.";

    private static final String VERSION = "_vv";
    private static final List<String> VERSION_PATH = List.of(VERSION, "version");
    static final String DOCUMENT = "$document";
    private static final String BODY_SIZE = DOCUMENT + ".value_bytes";
    private static final Set<String> SUPPORTED_PATHS = Set.of(
            QUEUE,
            DOCUMENT,
            BODY_SIZE,
            DOCUMENT + ".CAS",
            DOCUMENT + ".exptime",
            DOCUMENT + ".flags",
            DOCUMENT + ".deleted");

    private record VersionAttribute(VersionJson version, VectorJson vector) {}

    private VirtualAttributes() {}

    static void requireSupportedPath(String path) {
        if (path.startsWith("$") && !SUPPORTED_PATHS.contains(path)) {
            throw new RefusedException(KvStatus.NOT_SUPPORTED, "virtual attribute is not supported: path=" + path);
        }
    }

    static boolean needsBody(String path) {
        return path.equals(DOCUMENT) || path.equals(BODY_SIZE);
    }

    static long parseVerdictTimestamp(String path) {
        try {
            return Long.parseLong(path.substring(VERDICT_PREFIX.length()));
        } catch (NumberFormatException _) {
            throw new MalformedDataException("path must end with a write's decimal timestamp: path=" + path);
        }
    }

    /** Returns null unless {@code names} is the path of the version alone, which an importer reads after each conflict. */
    static byte @Nullable [] findVersionJson(List<String> names, Response.Found found) {
        return names.equals(VERSION_PATH)
                ? VersionJson.fromVersion(found.document().metadata().version())
                        .toJsonText()
                        .getBytes(StandardCharsets.UTF_8)
                : null;
    }

    /** Returns null if {@code name} is not that of a virtual attribute. */
    static byte @Nullable [] findJson(String name, Response.Found found) {
        DocumentMetadata metadata = found.document().metadata();
        return switch (name) {
            case QUEUE -> ApiJson.toBytes(found.queuedWriteCount());
            case VERSION ->
                ApiJson.toBytes(new VersionAttribute(
                        VersionJson.fromVersion(metadata.version()), VectorJson.fromVector(metadata.vector())));
            case DOCUMENT ->
                ApiJson.toBytes(ApiJson.MAPPER
                        .createObjectNode()
                        .put("CAS", "0x" + HexFormat.of().toHexDigits(found.getVisibleCas()))
                        .put(
                                "exptime",
                                KvExpiry.getEpochSeconds(found.document().content()))
                        .put(
                                "flags",
                                Integer.toUnsignedLong(
                                        found.document().content().flags()))
                        .put("value_bytes", found.document().content().body().length)
                        .put("deleted", metadata.deleted()));
            default -> null;
        };
    }
}
