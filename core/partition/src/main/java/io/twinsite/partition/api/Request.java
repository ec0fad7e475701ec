package io.twinsite.partition.api;

import io.twinsite.model.Key;
import java.util.List;

/** A client's operation on one document. Any request may be answered with a {@link Response.Failure}. */
public sealed interface Request {
    Key key();

    /**
     * A linearizable read. Answered with {@link Response.Found}, for a tombstone too.
     *
     * @param omitsAttributes whether the result may lack the local attributes and the change sequence, which saves an
     *     imported document a second disk read
     */
    record Get(Key key, boolean includeBody, boolean omitsAttributes) implements Request {
        public Get(Key key, boolean includeBody) {
            this(key, includeBody, false);
        }

        /** Reads the content, the version, the vector and the CAS. */
        public static Get ofContent(Key key) {
            return new Get(key, /* includeBody= */ true, /* omitsAttributes= */ true);
        }
    }

    /**
     * A write or an import. Answered with {@link Response.Written} when it is applied, which a lock delays.
     *
     * @param replyWhenQueued whether a deferred write is answered with {@link Response.Queued} instead
     * @param returnsDocument whether a success is answered with {@link Response.Found} instead, for the version that it wrote
     * @param fence unless it is {@link RenewFence#NO_FENCE}, the write fails on arrival if its leader has another fence
     */
    record Write(
            Key key,
            Update update,
            Condition condition,
            boolean replyWhenQueued,
            Expiry expiry,
            boolean returnsDocument,
            long fence)
            implements Request {
        public Write {
            expiry = expiry == null ? Expiry.getDefault(update) : expiry;
        }

        public Write(
                Key key,
                Update update,
                Condition condition,
                boolean replyWhenQueued,
                Expiry expiry,
                boolean returnsDocument) {
            this(key, update, condition, replyWhenQueued, expiry, returnsDocument, RenewFence.NO_FENCE);
        }

        /** A put removes the expiry time, and an update that {@linkplain Update#keepsContent keeps content} keeps it. */
        public Write(Key key, Update update, Condition condition, boolean replyWhenQueued) {
            this(key, update, condition, replyWhenQueued, Expiry.getDefault(update), false);
        }

        public Write(Key key, Update update, Condition condition) {
            this(key, update, condition, false);
        }

        /** Returns an ordinary write that changes only the expiry time of a live document. */
        public static Write ofTouch(Key key, Expiry expiry, boolean returnsDocument) {
            return new Write(key, new Update.Edit(List.of(), null), Condition.EXISTS, false, expiry, returnsDocument);
        }

        public Write withExpiry(Expiry newExpiry) {
            return new Write(key, update, condition, replyWhenQueued, newExpiry, returnsDocument, fence);
        }

        public Write withUpdate(Update newUpdate) {
            return new Write(key, newUpdate, condition, replyWhenQueued, expiry, returnsDocument, fence);
        }

        public Write withCondition(Condition newCondition) {
            return new Write(key, update, newCondition, replyWhenQueued, expiry, returnsDocument, fence);
        }

        public Write withFence(long newFence) {
            return new Write(key, update, condition, replyWhenQueued, expiry, returnsDocument, newFence);
        }

        /** Returns whether the expiry is that of a write that names none. */
        public boolean hasDefaultExpiry() {
            return expiry.equals(Expiry.getDefault(update));
        }

        /** Returns whether the result is the same for a live document and a tombstone. */
        public boolean ignoresDocument() {
            return condition.kind() == Condition.Kind.NONE && !update.keepsContent() && !expiry.preserving();
        }

        /** Only a put has EXISTS as its client's condition. Deletes and edits have it by default. */
        public boolean isUnconditional() {
            return condition.equals(Condition.NONE)
                    || (condition.equals(Condition.EXISTS) && !(update instanceof Update.Put));
        }
    }

    /**
     * Locks a live document. Answered with {@link Response.LockGranted}.
     *
     * @param condition must hold at the grant
     */
    record Lock(Key key, long durationMillis, Condition condition) implements Request {
        public Lock(Key key, long durationMillis) {
            this(key, durationMillis, Condition.NONE);
        }
    }

    /**
     * Reads the write fence of the partition of {@code key}. Answered with {@link Response.Fence}, after which every write
     * that carries {@code revokedFence} is committed or can never take effect. A fence ends with its leadership.
     *
     * @param newFence a random value, which becomes the fence if the leader has none or has {@code revokedFence}
     */
    record RenewFence(Key key, long revokedFence, long newFence) implements Request {
        public static final long NO_FENCE = 0;
    }

    /** Releases a lock. Answered with {@link Response.Unlocked}. */
    record Unlock(Key key, long token) implements Request {}
}
