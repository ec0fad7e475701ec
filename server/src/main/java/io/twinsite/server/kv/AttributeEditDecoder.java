package io.twinsite.server.kv;

import io.twinsite.model.ByteReader;
import io.twinsite.model.Key;
import io.twinsite.model.Limits;
import io.twinsite.model.MalformedDataException;
import io.twinsite.partition.api.AttributeEdit;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Update;
import io.twinsite.protocol.kv.KvFrame;
import io.twinsite.protocol.kv.KvOpcode;
import io.twinsite.protocol.kv.KvStatus;
import io.twinsite.protocol.kv.PathSpec;
import io.twinsite.server.security.Permission;
import io.twinsite.server.security.Principal;
import java.util.ArrayList;
import java.util.List;

/** Translates a {@code mutateIn} command into a store request. */
final class AttributeEditDecoder {
    private static final int SUPPORTED_PATH_FLAGS =
            PathSpec.FLAG_CREATE_PARENTS | PathSpec.FLAG_ATTRIBUTE | PathSpec.FLAG_EXPAND_MACRO;

    private AttributeEditDecoder() {}

    static Request decodeMutation(KvFrame frame, Key key, Principal principal) {
        Condition condition = RequestDecoder.selectCondition(frame, decodeExtras(frame.extras()));
        List<PathSpec> specs = PathSpec.decodeSpecs(KvOpcode.MUTATE_IN, frame.value());
        var edits = new ArrayList<AttributeEdit>(specs.size());
        byte[] body = null;
        for (PathSpec spec : specs) {
            // Invariant: an edit's index is its spec's index, which a failure reports to the client.
            if (body != null) {
                throw new MalformedDataException("the body must be the last path of a mutation: path=" + spec.path());
            }
            PathOptions.requireSupportedFlags("path_flags", spec.flags(), SUPPORTED_PATH_FLAGS);
            if (spec.isAttribute()) {
                edits.add(decodeEdit(spec));
            } else if (spec.operation() == PathSpec.SET_BODY && spec.path().isEmpty()) {
                body = spec.value();
            } else {
                throw PathOptions.refuseSpec(spec);
            }
        }
        boolean importOnly = !principal.hasPermission(Permission.WRITE);
        return new Request.Write(key, new Update.Edit(edits, body, importOnly), condition);
    }

    private static Condition decodeExtras(byte[] encoded) {
        var extras = new ByteReader(encoded);
        if (encoded.length >= Integer.BYTES) {
            RequestDecoder.requireNoExpiry(extras.readInt());
        }
        return switch (PathOptions.readDocumentFlags(
                extras, PathOptions.UPSERT_DOCUMENT | PathOptions.INSERT_DOCUMENT)) {
            case 0 -> Condition.EXISTS;
            case PathOptions.UPSERT_DOCUMENT -> Condition.NONE;
            case PathOptions.INSERT_DOCUMENT -> Condition.ABSENT;
            default -> throw new MalformedDataException("document_flags must not request both insert and upsert");
        };
    }

    private static AttributeEdit decodeEdit(PathSpec spec) {
        var operation = switch (spec.operation()) {
            case PathSpec.UPSERT -> AttributeEdit.Operation.UPSERT;
            case PathSpec.INSERT -> AttributeEdit.Operation.INSERT;
            case PathSpec.REPLACE -> AttributeEdit.Operation.REPLACE;
            case PathSpec.REMOVE -> AttributeEdit.Operation.REMOVE;
            default -> throw PathOptions.refuseSpec(spec);
        };
        if (spec.value().length > Limits.MAX_ATTRIBUTE_BYTES) {
            throw new RefusedException(
                    KvStatus.TOO_LARGE,
                    "attribute value is too large: path=%s, value_bytes=%d, limit=%d"
                            .formatted(spec.path(), spec.value().length, Limits.MAX_ATTRIBUTE_BYTES));
        }
        return new AttributeEdit(
                operation,
                spec.path(),
                spec.decodeValueText(),
                spec.hasFlag(PathSpec.FLAG_CREATE_PARENTS),
                spec.hasFlag(PathSpec.FLAG_EXPAND_MACRO));
    }
}
