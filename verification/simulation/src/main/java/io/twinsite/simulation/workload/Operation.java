package io.twinsite.simulation.workload;

import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.simulation.cluster.Branch;
import org.jspecify.annotations.Nullable;

/**
 * A request with its response, as the client saw them.
 *
 * @param branch that of the replica which answered, or null if none did
 */
public record Operation(
        Site site,
        Request request,
        long startNanos,
        long endNanos,
        Response response,
        @Nullable Branch branch) {
    public Operation(Site site, Request request, long startNanos, long endNanos, Response response) {
        this(site, request, startNanos, endNanos, response, null);
    }

    public Key getKey() {
        return request.key();
    }

    public boolean hasErrorCode(ErrorCode code) {
        return response instanceof Response.Failure failure && failure.code() == code;
    }
}
