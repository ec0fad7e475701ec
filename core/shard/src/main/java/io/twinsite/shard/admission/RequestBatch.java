package io.twinsite.shard.admission;

import io.twinsite.model.ByteWriter;
import io.twinsite.model.Key;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.SmallWrite;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Requests for one shard, in their order of arrival. The shard keeps no reference to a batch, so its slots and its buffer
 * can be reused as soon as it is submitted. One thread uses it at a time.
 */
public final class RequestBatch {
    /** The index slots of a whole batch stay in the processor's first-level cache. */
    private static final int MAX_REQUEST_COUNT = 64;

    private static final int TARGET_VALUE_BYTES = SmallWrite.MAX_VALUE_BYTES;

    /** About the most heap that an empty batch retains. */
    public static final int MAX_RETAINED_BYTES = 4 * TARGET_VALUE_BYTES;

    private final ByteWriter values = new ByteWriter(0);
    private final List<Slot> slots = new ArrayList<>();
    private int requestCount;

    /** Holds either a request or a small write. */
    static final class Slot {
        final SmallWrite write;

        @Nullable
        Request request;

        private @Nullable Key key;
        private @Nullable Consumer<Response> callback;

        private Slot(ByteWriter values) {
            write = new SmallWrite(values);
        }

        Key getKey() {
            return Objects.requireNonNull(key);
        }

        Consumer<Response> getCallback() {
            return Objects.requireNonNull(callback);
        }
    }

    public void addRequest(Request request, Consumer<Response> callback) {
        addSlot(request.key(), callback).request = request;
    }

    /** The caller appends the write's value to {@link #getValues}, and then sets the result. */
    public SmallWrite addSmallWrite(Key key, Consumer<Response> callback) {
        return addSlot(key, callback).write;
    }

    public ByteWriter getValues() {
        return values;
    }

    public int getRequestCount() {
        return requestCount;
    }

    public boolean isFull() {
        return requestCount >= MAX_REQUEST_COUNT || values.getSize() >= TARGET_VALUE_BYTES;
    }

    public Consumer<Response> getCallback(int index) {
        return getSlot(index).getCallback();
    }

    /** Returns a request that stays valid after {@link #clear}. */
    public Request getRequest(int index) {
        Slot slot = getSlot(index);
        return slot.request != null ? slot.request : slot.write.toRequest(slot.getKey());
    }

    public void clear() {
        for (int index = 0; index < requestCount; index++) {
            Slot slot = slots.get(index);
            slot.request = null;
            slot.key = null;
            slot.callback = null;
        }
        requestCount = 0;
        values.release();
    }

    Slot getSlot(int index) {
        return slots.get(Objects.checkIndex(index, requestCount));
    }

    private Slot addSlot(Key key, Consumer<Response> callback) {
        if (requestCount == slots.size()) {
            slots.add(new Slot(values));
        }
        Slot slot = slots.get(requestCount++);
        slot.key = key;
        slot.callback = callback;
        return slot;
    }
}
