package io.twinsite.partition.document;

import io.twinsite.model.AttributeRules;
import io.twinsite.model.Attributes;
import io.twinsite.model.ClusterVersion;
import io.twinsite.model.Key;
import io.twinsite.model.Limits;
import io.twinsite.model.MalformedDataException;
import io.twinsite.partition.api.AttributeEdit;
import io.twinsite.partition.api.AttributePath;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Expiry;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response.Failure;
import io.twinsite.partition.api.SmallWrite;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.shard.ShardContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the faults of a request that do not depend on the document, so that they are reported before it is accepted. */
public final class RequestValidator {
    private RequestValidator() {}

    /** Returns null if {@code request} is valid. */
    public static @Nullable Failure validateRequest(Request request) {
        if (request instanceof Request.Write write) {
            var failure = write.expiry().hasTime() ? validateExpiry(write) : null;
            if (failure != null) {
                return failure;
            }
            if (write.update() instanceof Update.Put put) {
                return validateBody(put.body());
            }
            if (write.update() instanceof Update.Edit edit) {
                return validateEdit(edit, write.condition());
            }
            return write.update() instanceof Update.Patch patch ? validateAttributeEdits(patch.attributeEdits()) : null;
        }
        if (request instanceof Request.Lock lock
                && (lock.durationMillis() < 1 || lock.durationMillis() > Limits.MAX_LOCK_MILLIS)) {
            return new Failure(
                    ErrorCode.INVALID,
                    "lock duration must be in [1, limit]: duration_ms=%d, limit=%d"
                            .formatted(lock.durationMillis(), Limits.MAX_LOCK_MILLIS));
        }
        return null;
    }

    /** Refuses a write that the other site could not read. Nothing else can bring newer formats into a stream. */
    public static @Nullable Failure validateClusterVersion(Request request, ClusterVersion clusterVersion) {
        if (clusterVersion.isActive(ClusterVersion.COLLECTIONS) || !(request instanceof Request.Write write)) {
            return null;
        }
        if (write.expiry().hasTime()) {
            return refuseFeature("expiry", clusterVersion);
        }
        if (write.condition().isMigrated()) {
            return refuseFeature("migration", clusterVersion);
        }
        return request.key().getCollection().isDefault() ? null : refuseFeature("collections", clusterVersion);
    }

    /** Refuses a migrated write whose timestamp is not positive, or is in the future (rule 8). */
    public static @Nullable Failure validateSourceTimestamp(Request request, ShardContext context) {
        if (!(request instanceof Request.Write write && write.condition().isMigrated())) {
            return null;
        }
        long timestamp = write.condition().cas();
        long limit =
                context.getWallNanos() + context.getSettings().clockSkewBound().toNanos();
        return timestamp > 0 && timestamp <= limit
                ? null
                : new Failure(
                        ErrorCode.INVALID,
                        "source_timestamp must be positive, and at most clock_skew_bound ahead: source_timestamp=%d, limit=%d"
                                .formatted(timestamp, limit));
    }

    private static Failure refuseFeature(String feature, ClusterVersion clusterVersion) {
        return new Failure(
                ErrorCode.INVALID,
                "both sites must be upgraded before %s can be used: cluster_version=%d, required=%d"
                        .formatted(feature, clusterVersion.getActiveVersion(), ClusterVersion.COLLECTIONS));
    }

    /** Returns true only if {@link #validateRequest} and {@link #validateClusterVersion} would accept {@code write}. */
    public static boolean isKnownValid(Key key, SmallWrite write, ClusterVersion clusterVersion) {
        boolean needsUpgrade =
                !key.getCollection().isDefault() || write.getExpiry().hasTime();
        if ((needsUpgrade && !clusterVersion.isActive(ClusterVersion.COLLECTIONS))
                || !write.getExpiry().isInRange()) {
            return false;
        }
        String name = write.getAttributeName();
        return name == null
                || (name.length() <= AttributePath.MAX_LENGTH
                        && !AttributeRules.isReadOnlyName(name)
                        && SimpleJson.isSimpleValue(
                                write.getValueBuffer(), write.getValueOffset(), write.getValueBytes()));
    }

    static @Nullable Failure validateAttributeSize(long sizeBytes) {
        return sizeBytes <= Limits.MAX_ATTRIBUTE_BYTES
                ? null
                : new Failure(
                        ErrorCode.TOO_LARGE,
                        "attributes are too large: attribute_bytes=%d, limit=%d"
                                .formatted(sizeBytes, Limits.MAX_ATTRIBUTE_BYTES));
    }

    static @Nullable Failure validateBody(byte[] body) {
        return body.length <= Limits.MAX_BODY_BYTES
                ? null
                : new Failure(
                        ErrorCode.TOO_LARGE,
                        "body is too large: body_bytes=%d, limit=%d".formatted(body.length, Limits.MAX_BODY_BYTES));
    }

    private static @Nullable Failure validateExpiry(Request.Write write) {
        long millis = write.expiry().millis();
        if (!write.expiry().isInRange()) {
            return new Failure(
                    ErrorCode.INVALID,
                    "expiry must be in [0, limit]: expiry_ms=%d, limit=%d".formatted(millis, Expiry.MAX_MILLIS));
        }
        boolean isImport = write.update() instanceof Update.Edit edit
                && edit.body() == null
                && !edit.edits().isEmpty()
                && edit.edits().stream().allMatch(attribute -> Attributes.isLocalName(attribute.path()));
        return isImport || write.update() instanceof Update.Delete
                ? new Failure(ErrorCode.INVALID, "an import or a delete cannot set an expiry: expiry_ms=" + millis)
                : null;
    }

    private static @Nullable Failure validateAttributeEdits(List<AttributeEdit> edits) {
        long jsonLength = 0;
        for (int index = 0; index < edits.size(); index++) {
            jsonLength += edits.get(index).json().length();
        }
        var failure = validateAttributeSize(jsonLength);
        for (int index = 0; failure == null && index < edits.size(); index++) {
            failure = validateAttributeEdit(edits.get(index), index);
        }
        return failure;
    }

    private static @Nullable Failure validateEdit(Update.Edit update, Condition condition) {
        var edits = update.edits();
        var failure = validateAttributeEdits(edits);
        if (failure != null || update.body() == null) {
            return failure;
        }
        if (condition.kind() != Condition.Kind.CAS && edits.stream().anyMatch(AttributeEdit::isLocal)) {
            return new Failure(ErrorCode.INVALID, "a write with both a body and local attributes must carry a CAS");
        }
        return validateBody(update.body());
    }

    private static @Nullable Failure validateAttributeEdit(AttributeEdit edit, int index) {
        String name;
        try {
            name = AttributePath.parse(edit.path()).getFirst();
        } catch (MalformedDataException exception) {
            return new Failure(ErrorCode.PATH_INVALID, String.valueOf(exception.getMessage()), index);
        }
        if (AttributeRules.isReadOnlyName(name)) {
            return new Failure(ErrorCode.READ_ONLY_ATTRIBUTE, "attribute is read-only: name=" + name, index);
        }
        boolean isValueValid = edit.operation() == AttributeEdit.Operation.REMOVE
                || (edit.expandMacro()
                        ? edit.json().equals(AttributeEdit.CAS_MACRO)
                        : AttributeEditor.isJson(edit.json()));
        return isValueValid
                ? null
                : new Failure(
                        ErrorCode.VALUE_INVALID,
                        "attribute value must be JSON or the CAS macro: path=" + edit.path(),
                        index);
    }
}
