package io.twinsite.server.kv;

import io.twinsite.model.ByteReader;
import io.twinsite.model.Key;
import io.twinsite.model.Limits;
import io.twinsite.model.MalformedDataException;
import io.twinsite.partition.api.AttributeEdit;
import io.twinsite.partition.api.BodyEdit;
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
final class MutateInDecoder {
    private static final int SUPPORTED_PATH_FLAGS =
            PathSpec.FLAG_CREATE_PARENTS | PathSpec.FLAG_ATTRIBUTE | PathSpec.FLAG_EXPAND_MACRO;

    private MutateInDecoder() {}

    static Request decodeMutation(KvFrame frame, Key key, Principal principal, boolean preservesExpiry) {
        var extras = new ByteReader(frame.extras());
        int expiry = frame.extras().length >= Integer.BYTES ? extras.readInt() : KvExpiry.NONE;
        Request.Write write = decodeWrite(frame, key, principal, readStoreCondition(extras));
        // An import keeps the time, as it does on the path of small writes.
        boolean isPlainImport = expiry == KvExpiry.NONE && ResponseEncoder.namesOnlyLocalAttributes(write);
        return write.withExpiry(KvExpiry.decodeExpiry(expiry, preservesExpiry || isPlainImport));
    }

    private static Request.Write decodeWrite(KvFrame frame, Key key, Principal principal, Condition storeCondition) {
        Condition condition = RequestDecoder.selectCondition(frame.cas(), storeCondition);
        List<PathSpec> specs = PathSpec.decodeSpecs(KvOpcode.MUTATE_IN, frame.value());
        TransactionGuard.validateMutation(key, specs);
        boolean importOnly = !principal.hasPermission(Permission.WRITE);
        boolean mayCreateDocument = storeCondition.kind() != Condition.Kind.EXISTS;
        var edits = new ArrayList<AttributeEdit>(specs.size());
        // Invariant: an edit's index is its spec's index, which a response reports to the client.
        for (int index = 0; index < specs.size(); index++) {
            PathSpec spec = specs.get(index);
            boolean ignoresMacro = isWholeBody(spec, PathSpec.SET_BODY);
            int supportedFlags =
                    spec.isAttribute() || ignoresMacro ? SUPPORTED_PATH_FLAGS : PathSpec.FLAG_CREATE_PARENTS;
            PathOptions.requireSupportedFlags("path_flags", spec.flags(), supportedFlags);
            if (index < specs.size() - 1 && isWholeBody(spec, PathSpec.SET_BODY)) {
                throw new MalformedDataException("the body must be the last path of a mutation: index=" + index);
            }
            if (spec.isAttribute()) {
                if (index > edits.size()) {
                    throw new MalformedDataException("attributes must precede paths in the body: path=" + spec.path());
                }
                edits.add(decodeAttributeEdit(spec, mayCreateDocument));
            }
        }
        int bodySpecCount = specs.size() - edits.size();
        if (bodySpecCount == 0 || (bodySpecCount == 1 && isWholeBody(specs.getLast(), PathSpec.SET_BODY))) {
            byte[] body = bodySpecCount == 0 ? null : specs.getLast().value();
            return new Request.Write(key, new Update.Edit(edits, body, importOnly), condition);
        }
        if (importOnly) {
            throw new RefusedException(KvStatus.NO_ACCESS, principal.describeDenial(Permission.WRITE));
        }
        if (specs.size() == 1 && isWholeBody(specs.getFirst(), PathSpec.REMOVE_DOCUMENT)) {
            return new Request.Write(
                    key, new Update.Delete(), condition.equals(Condition.NONE) ? Condition.EXISTS : condition);
        }
        List<BodyEdit> bodyEdits = specs.stream()
                .skip(edits.size())
                .map(spec -> decodeBodyEdit(spec, mayCreateDocument))
                .toList();
        return new Request.Write(key, new Update.Patch(edits, bodyEdits), condition);
    }

    private static boolean isWholeBody(PathSpec spec, int operation) {
        return spec.operation() == operation
                && !spec.isAttribute()
                && spec.path().isEmpty();
    }

    private static BodyEdit decodeBodyEdit(PathSpec spec, boolean mayCreateDocument) {
        var operation = switch (spec.operation()) {
            case PathSpec.UPSERT -> BodyEdit.Operation.UPSERT;
            case PathSpec.INSERT -> BodyEdit.Operation.INSERT;
            case PathSpec.REPLACE -> BodyEdit.Operation.REPLACE;
            case PathSpec.REMOVE -> BodyEdit.Operation.REMOVE;
            case PathSpec.ARRAY_APPEND -> BodyEdit.Operation.ARRAY_APPEND;
            case PathSpec.ARRAY_PREPEND -> BodyEdit.Operation.ARRAY_PREPEND;
            case PathSpec.ARRAY_INSERT -> BodyEdit.Operation.ARRAY_INSERT;
            case PathSpec.ARRAY_ADD_UNIQUE -> BodyEdit.Operation.ARRAY_ADD_UNIQUE;
            case PathSpec.COUNTER -> BodyEdit.Operation.COUNTER;
            default -> throw PathOptions.refuseSpec(spec);
        };
        return new BodyEdit(
                operation, spec.path(), spec.value(), mayCreateDocument || spec.hasFlag(PathSpec.FLAG_CREATE_PARENTS));
    }

    private static Condition readStoreCondition(ByteReader extras) {
        return switch (PathOptions.readDocumentFlags(
                extras, PathOptions.UPSERT_DOCUMENT | PathOptions.INSERT_DOCUMENT)) {
            case 0 -> Condition.EXISTS;
            case PathOptions.UPSERT_DOCUMENT -> Condition.NONE;
            case PathOptions.INSERT_DOCUMENT -> Condition.ABSENT;
            default -> throw new MalformedDataException("document_flags must not request both insert and upsert");
        };
    }

    private static AttributeEdit decodeAttributeEdit(PathSpec spec, boolean mayCreateDocument) {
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
                mayCreateDocument || spec.hasFlag(PathSpec.FLAG_CREATE_PARENTS),
                spec.hasFlag(PathSpec.FLAG_EXPAND_MACRO));
    }
}
