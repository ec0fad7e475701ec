package io.twinsite.partition.api;

import io.twinsite.model.Key;
import java.util.Objects;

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
     */
    record Write(Key key, Update update, Condition condition, boolean replyWhenQueued) implements Request {
        public Write(Key key, Update update, Condition condition) {
            this(key, update, condition, false);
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
        public Lock {
            condition = Objects.requireNonNullElse(condition, Condition.NONE);
        }

        public Lock(Key key, long durationMillis) {
            this(key, durationMillis, Condition.NONE);
        }
    }

    /** Releases a lock. Answered with {@link Response.Unlocked}. */
    record Unlock(Key key, long token) implements Request {}
}
