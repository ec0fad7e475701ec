package io.twinsite.tools.kv;

import io.twinsite.protocol.kv.KvStatus;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The unanswered requests of one connection. A request's opaque is the index of its slot. */
final class InFlightTable {
    private static final int INITIAL_CAPACITY = 64;

    /** Keeps the slot of a timed-out request reserved, so that its late response reaches no other request. */
    private static final ResponseHandler TIMED_OUT = _ -> {};

    private @Nullable ResponseHandler[] handlers = new ResponseHandler[INITIAL_CAPACITY];
    private long[] deadlineNanos = new long[INITIAL_CAPACITY];
    private int[] freeSlots = new int[INITIAL_CAPACITY];
    private int freeSlotCount;
    private int slotCount;

    /** Returns the opaque of the new request. */
    int addRequest(ResponseHandler handler, long deadline) {
        if (freeSlotCount == 0 && slotCount == handlers.length) {
            handlers = Arrays.copyOf(handlers, 2 * slotCount);
            deadlineNanos = Arrays.copyOf(deadlineNanos, 2 * slotCount);
            freeSlots = new int[2 * slotCount];
        }
        int slot = freeSlotCount > 0 ? freeSlots[--freeSlotCount] : slotCount++;
        handlers[slot] = handler;
        deadlineNanos[slot] = deadline;
        return slot;
    }

    ResponseHandler getHandler(int opaque) {
        ResponseHandler handler = opaque >= 0 && opaque < slotCount ? handlers[opaque] : null;
        if (handler == null) {
            throw new IllegalStateException("response matches no request: opaque=" + opaque);
        }
        return handler;
    }

    ResponseHandler removeRequest(int opaque) {
        ResponseHandler handler = getHandler(opaque);
        handlers[opaque] = null;
        freeSlots[freeSlotCount++] = opaque;
        return handler;
    }

    boolean isEmpty() {
        return freeSlotCount == slotCount;
    }

    /** Fails the requests whose deadline has passed, and returns whether there were any. */
    boolean expireRequests(long nowNanos) {
        boolean hasExpiredRequest = false;
        for (int slot = 0; slot < slotCount; slot++) {
            if (nowNanos - deadlineNanos[slot] > 0) {
                hasExpiredRequest |= failRequest(slot, "request timed out");
            }
        }
        return hasExpiredRequest;
    }

    void failAllRequests(String message) {
        for (int slot = 0; slot < slotCount; slot++) {
            failRequest(slot, message);
        }
    }

    private boolean failRequest(int slot, String message) {
        ResponseHandler handler = handlers[slot];
        if (handler == null || handler == TIMED_OUT) {
            return false;
        }
        handlers[slot] = TIMED_OUT;
        handler.onFailure(KvStatus.AMBIGUOUS, message);
        return true;
    }
}
