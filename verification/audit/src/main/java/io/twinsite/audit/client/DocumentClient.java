package io.twinsite.audit.client;

import io.twinsite.audit.history.Request;
import io.twinsite.audit.history.Response;

/** Sends a request to one site, and classifies the answer as the documentation does. */
public interface DocumentClient {
    Response sendRequest(Request request);
}
