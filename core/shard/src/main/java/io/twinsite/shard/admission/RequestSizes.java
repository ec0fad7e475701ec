package io.twinsite.shard.admission;

import io.twinsite.partition.api.AttributeEdit;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.proposal.LeaderState;

/** Measures requests that are not yet validated. */
final class RequestSizes {
    private RequestSizes() {}

    static int estimateHeapBytes(Request request) {
        int sizeBytes = LeaderState.REQUEST_OVERHEAD_BYTES + getBodyBytes(request);
        if (request instanceof Request.Write write && write.update() instanceof Update.Edit update) {
            for (AttributeEdit edit : update.edits()) {
                sizeBytes +=
                        Character.BYTES * (edit.path().length() + edit.json().length());
            }
        }
        return sizeBytes;
    }

    static int getBodyBytes(Request request) {
        if (!(request instanceof Request.Write write)) {
            return 0;
        }
        if (write.update() instanceof Update.Put put) {
            return put.body().length;
        }
        return write.update() instanceof Update.Edit edit && edit.body() != null ? edit.body().length : 0;
    }
}
