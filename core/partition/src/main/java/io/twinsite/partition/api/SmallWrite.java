package io.twinsite.partition.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinsite.model.ByteWriter;
import io.twinsite.model.Key;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A reusable put or import whose value is a range of a shared buffer. It is no {@link Request}, so that nothing can queue
 * it: a write that cannot execute at once continues as the result of {@link #toRequest}.
 */
public final class SmallWrite {
    public static final int MAX_VALUE_BYTES = 16 << 10;

    private final ByteWriter values;
    private Condition condition = Condition.NONE;
    private int valueOffset;
    private int valueBytes;
    private int flags;
    private long fence;
    private Expiry expiry = Expiry.NONE;
    private @Nullable String attributeName;
    private boolean isImportOnly;

    public SmallWrite(ByteWriter values) {
        this.values = values;
    }

    /** Makes this an {@link Update.Put}, whose body is the last {@code bodyBytes} of the buffer. */
    public void setPut(Condition newCondition, int newFlags, int bodyBytes) {
        setValue(newCondition, bodyBytes);
        flags = newFlags;
        attributeName = null;
    }

    /** Follows {@link #setPut}. {@code newExpiry} must not be preserving. */
    public void setExpiry(Expiry newExpiry) {
        expiry = newExpiry;
    }

    /**
     * Makes this an {@link Update.Edit} that upserts {@code name}, whose value is the last {@code jsonBytes} of the buffer.
     * They must be valid UTF-8, and {@code name} must satisfy {@link AttributePath#isLocalAttribute}.
     */
    public void setImport(Condition newCondition, String name, boolean importOnly, int jsonBytes) {
        setValue(newCondition, jsonBytes);
        attributeName = name;
        isImportOnly = importOnly;
    }

    /** Follows {@link #setPut}. See {@link Request.Write#fence}. */
    public void setFence(long newFence) {
        fence = newFence;
    }

    public long getFence() {
        return fence;
    }

    public Condition getCondition() {
        return condition;
    }

    public Expiry getExpiry() {
        return expiry;
    }

    public int getFlags() {
        return flags;
    }

    /** Returns null for a put. */
    public @Nullable String getAttributeName() {
        return attributeName;
    }

    public byte[] getValueBuffer() {
        return values.getBuffer();
    }

    public int getValueOffset() {
        return valueOffset;
    }

    public int getValueBytes() {
        return valueBytes;
    }

    /** Returns the same write with a copy of the value. */
    public Request.Write toRequest(Key key) {
        if (attributeName == null) {
            byte[] body = Arrays.copyOfRange(getValueBuffer(), valueOffset, valueOffset + valueBytes);
            return new Request.Write(key, new Update.Put(flags, body), condition)
                    .withExpiry(expiry)
                    .withFence(fence);
        }
        var edit = AttributeEdit.ofUpsert(attributeName, new String(getValueBuffer(), valueOffset, valueBytes, UTF_8));
        return new Request.Write(key, new Update.Edit(List.of(edit), null, isImportOnly), condition);
    }

    private void setValue(Condition newCondition, int length) {
        if (length > MAX_VALUE_BYTES) {
            throw new IllegalArgumentException("the value is too large for a small write: value_bytes=%d, limit=%d"
                    .formatted(length, MAX_VALUE_BYTES));
        }
        condition = newCondition;
        expiry = Expiry.NONE;
        fence = Request.RenewFence.NO_FENCE;
        valueOffset = values.getSize() - length;
        valueBytes = length;
    }
}
