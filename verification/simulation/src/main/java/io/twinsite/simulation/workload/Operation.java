package io.twinsite.simulation.workload;

import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;

/** A request with its response, as the client saw them. */
public record Operation(Site site, Request request, long startNanos, long endNanos, Response response) {
    public Key getKey() {
        return request.key();
    }

    public boolean hasErrorCode(ErrorCode code) {
        return response instanceof Response.Failure failure && failure.code() == code;
    }
}
