package io.twinsite.partition.testing;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Response;
import java.util.function.Consumer;

/** Captures the response to one request, and fails on a second one. */
public final class Reply implements Consumer<Response> {
    private Response response;

    @Override
    public void accept(Response newResponse) {
        assertThat(response).as("earlier response to the same request").isNull();
        response = newResponse;
    }

    /** Returns the response, or null if there is none yet. */
    public Response getResponse() {
        return response;
    }

    public <T extends Response> T getResponse(Class<T> expectedType) {
        assertThat(response).isInstanceOf(expectedType);
        return expectedType.cast(response);
    }

    public Response.Written getWritten() {
        return getResponse(Response.Written.class);
    }

    public Response.Failure getFailure() {
        return getResponse(Response.Failure.class);
    }

    public ErrorCode getErrorCode() {
        return getFailure().code();
    }
}
