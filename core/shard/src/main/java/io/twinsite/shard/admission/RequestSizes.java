package io.twinsite.shard.admission;

import io.twinsite.partition.api.AttributeEdit;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.SmallWrite;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.proposal.LeaderState;
import java.util.List;

/** Measures requests that are not yet validated. */
public final class RequestSizes {
    private RequestSizes() {}

    public static int estimateHeapBytes(Request request) {
        int sizeBytes = LeaderState.REQUEST_OVERHEAD_BYTES + getBodyBytes(request);
        if (!(request instanceof Request.Write write)) {
            return sizeBytes;
        }
        if (write.update() instanceof Update.Edit edit) {
            return sizeBytes + estimateAttributeBytes(edit.edits());
        }
        return sizeBytes
                + (write.update() instanceof Update.Patch patch ? estimateAttributeBytes(patch.attributeEdits()) : 0);
    }

    static int estimateHeapBytes(SmallWrite write) {
        return LeaderState.REQUEST_OVERHEAD_BYTES + write.getValueBytes();
    }

    static int getBodyBytes(Request request) {
        if (!(request instanceof Request.Write write)) {
            return 0;
        }
        if (write.update() instanceof Update.Put put) {
            return put.body().length;
        }
        if (write.update() instanceof Update.Patch patch) {
            return patch.countBodyBytes();
        }
        return write.update() instanceof Update.Edit edit && edit.body() != null ? edit.body().length : 0;
    }

    private static int estimateAttributeBytes(List<AttributeEdit> edits) {
        int sizeBytes = 0;
        for (AttributeEdit edit : edits) {
            sizeBytes += Character.BYTES * (edit.path().length() + edit.json().length());
        }
        return sizeBytes;
    }
}
