package io.twinsite.shard.space;

import io.twinsite.model.StreamOffer;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides what one leadership takes from the other site's stream. A partition without disk space refuses mutations, but
 * still answers handshakes: they store no data, and both sites need them to detect an empty or restored peer (rule 10).
 */
public final class InboundAdmission {
    private final BooleanSupplier hasDiskSpace;
    private @Nullable StreamOffer lastOffer;
    private boolean hasRefusedMutations;

    public InboundAdmission(BooleanSupplier hasDiskSpace) {
        this.hasDiskSpace = hasDiskSpace;
    }

    /** Returns false only for the source whose mutations were refused, which would otherwise resend them at once. */
    public boolean admitHandshake(StreamOffer offer) {
        if (hasRefusedMutations && isSameSource(offer) && !hasDiskSpace.getAsBoolean()) {
            return false;
        }
        lastOffer = offer;
        hasRefusedMutations = false;
        return true;
    }

    public boolean hasDiskSpace() {
        return hasDiskSpace.getAsBoolean();
    }

    public boolean hasRefusedMutations() {
        return hasRefusedMutations;
    }

    public boolean admitMutations() {
        hasRefusedMutations = !hasDiskSpace.getAsBoolean();
        return !hasRefusedMutations;
    }

    private boolean isSameSource(StreamOffer offer) {
        return lastOffer != null
                && lastOffer.streamId() == offer.streamId()
                && lastOffer.branchId() == offer.branchId();
    }
}
