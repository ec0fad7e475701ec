package io.twinsite.tools.kv;

import static io.twinsite.protocol.kv.KvFrame.NO_BYTES;

import io.twinsite.model.ByteWriter;
import io.twinsite.model.Content;
import io.twinsite.model.Key;
import io.twinsite.protocol.kv.KvOpcode;
import io.twinsite.protocol.kv.PathSpec;
import io.twinsite.protocol.scan.PartitionPage;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One operation on a document.
 *
 * @param cas the CAS or lock token that the operation requires; 0 for none
 * @param fence the fence of a write; 0 for none
 */
public record KvRequest(int opcode, Key key, long cas, byte[] extras, byte[] value, long fence) {

    private static final byte[] WRITE_EXTRAS =
            ByteBuffer.allocate(2 * Integer.BYTES).putInt(Content.JSON_FLAGS).array();

    public KvRequest(int opcode, Key key, long cas, byte[] extras, byte[] value) {
        this(opcode, key, cas, extras, value, 0);
    }

    public KvRequest withFence(long newFence) {
        return new KvRequest(opcode, key, cas, extras, value, newFence);
    }

    /** Only the key's bytes select the partition, so its collection need not exist. */
    public static KvRequest ofRenewFence(Key key, long revokedFence) {
        return new KvRequest(KvOpcode.RENEW_FENCE, new Key(key.getBytes()), revokedFence, NO_BYTES, NO_BYTES);
    }

    public static KvRequest ofGet(Key key) {
        return new KvRequest(KvOpcode.GET, key, 0, NO_BYTES, NO_BYTES);
    }

    public static KvRequest ofUpsert(Key key, byte[] json) {
        return new KvRequest(KvOpcode.UPSERT, key, 0, WRITE_EXTRAS, json);
    }

    public static KvRequest ofReplace(Key key, byte[] json, long casOrLockToken) {
        return new KvRequest(KvOpcode.REPLACE, key, casOrLockToken, WRITE_EXTRAS, json);
    }

    public static KvRequest ofRemove(Key key) {
        return new KvRequest(KvOpcode.REMOVE, key, 0, NO_BYTES, NO_BYTES);
    }

    /** Returns a write that keeps {@code sourceTimestamp} (rule 13), and can be repeated. Null {@code content} deletes. */
    public static KvRequest ofMigration(Key key, @Nullable Content content, long sourceTimestamp) {
        return ofMigration(key, content, sourceTimestamp, /* overridesPurges= */ false);
    }

    /** {@code overridesPurges} requires that the write is the source's present version of the key. */
    public static KvRequest ofMigration(
            Key key, @Nullable Content content, long sourceTimestamp, boolean overridesPurges) {
        var extras = new ByteWriter(Long.BYTES + 1);
        extras.writeLong(sourceTimestamp);
        extras.writeBoolean(overridesPurges);
        var value = new ByteWriter();
        if (content != null) {
            value.writeByte(PartitionPage.FORMAT_VERSION);
            content.writeTo(value);
        }
        return new KvRequest(KvOpcode.MIGRATE, key, 0, extras.toByteArray(), value.toByteArray());
    }

    public static KvRequest ofLock(Key key, int durationSeconds) {
        byte[] extras =
                ByteBuffer.allocate(Integer.BYTES).putInt(durationSeconds).array();
        return new KvRequest(KvOpcode.GET_AND_LOCK, key, 0, extras, NO_BYTES);
    }

    public static KvRequest ofUnlock(Key key, long lockToken) {
        return new KvRequest(KvOpcode.UNLOCK, key, lockToken, NO_BYTES, NO_BYTES);
    }

    public static KvRequest ofLookupIn(Key key, List<PathSpec> specs) {
        return new KvRequest(KvOpcode.LOOKUP_IN, key, 0, NO_BYTES, PathSpec.encodeSpecs(KvOpcode.LOOKUP_IN, specs));
    }

    public static KvRequest ofMutateIn(Key key, List<PathSpec> specs, long cas) {
        return new KvRequest(KvOpcode.MUTATE_IN, key, cas, NO_BYTES, PathSpec.encodeSpecs(KvOpcode.MUTATE_IN, specs));
    }
}
