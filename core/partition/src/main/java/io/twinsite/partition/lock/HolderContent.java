package io.twinsite.partition.lock;

import io.twinsite.model.Key;
import io.twinsite.partition.api.Condition;
import io.twinsite.storage.PendingLoads;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Keeps a lock holder's content available to the queued writes that lose to it, even if another one replaces it first. */
record HolderContent(LockServices services, Key key, LockRecord lockRecord) {
    /** Returns false while the content is being loaded. */
    boolean tryLoadContent(PendingLoads loads) {
        var holder = findHolderWrite(lockRecord.headPosition);
        return holder == null || services.winners().tryLoadHolder(key, holder.version(), loads);
    }

    /** Passes {@code head}, which has left the queue, to {@code applier}. */
    void applyHead(WriteQueue.Head head, Consumer<WriteQueue.Head> applier) {
        var holder = findHolderWrite(head.position());
        if (holder == null) {
            applier.accept(head);
        } else if (head.position() + 1 == holder.endPosition()) {
            applier.accept(head);
            services.winners().releaseHolder(key, holder.version());
        } else if (lockRecord.localWriteCount > 0 && mayReplace(head.write(), holder)) {
            services.winners().runRetainingHolder(key, holder.version(), () -> applier.accept(head));
        } else {
            applier.accept(head);
        }
    }

    /** Drops the content, because the remaining entries lose to a later holder. */
    void releaseContent() {
        var holder = findHolderWrite(lockRecord.headPosition);
        if (holder != null) {
            services.winners().releaseHolder(key, holder.version());
        }
    }

    private @Nullable HolderWrite findHolderWrite(long position) {
        var holder = lockRecord.holderWrite;
        return holder != null && position < holder.endPosition() ? holder : null;
    }

    // An overtaken local write loses, fails or is an import, except for an insert after the holder's delete
    // and a migrated write that is newer.
    private static boolean mayReplace(DeferredWrite write, HolderWrite holder) {
        return switch (write) {
            case DeferredWrite.Replicated replicated ->
                replicated.mutation().version().isNewerThan(holder.version());
            case DeferredWrite.Local local ->
                local.write().condition().kind() == Condition.Kind.ABSENT
                        || local.write().condition().isMigrated();
        };
    }
}
