package io.twinsite.audit.run;

import io.twinsite.audit.client.DocumentClient;
import io.twinsite.audit.client.HttpApi;
import io.twinsite.audit.client.HttpDocumentClient;
import io.twinsite.audit.client.LocalCluster;
import io.twinsite.audit.client.SdkDocumentClient;
import io.twinsite.audit.history.Operation;
import io.twinsite.audit.history.Request;
import io.twinsite.audit.history.Response;
import io.twinsite.audit.history.Site;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Sends requests through the SDK or HTTP, and records each with its response and times. Thread-safe. */
public final class Recorder implements AutoCloseable {
    private final Map<Site, HttpApi> apis = new EnumMap<>(Site.class);
    private final Map<Site, SdkDocumentClient> sdkClients = new EnumMap<>(Site.class);
    private final Queue<Operation> operations = new ConcurrentLinkedQueue<>();
    private final long originNanos = System.nanoTime();

    public Recorder(LocalCluster cluster) {
        for (Site site : Site.values()) {
            apis.put(site, new HttpApi(cluster, site));
            sdkClients.put(site, new SdkDocumentClient(cluster, site));
        }
    }

    public HttpApi getApi(Site site) {
        return Objects.requireNonNull(apis.get(site));
    }

    public SdkDocumentClient getSdkClient(Site site) {
        return Objects.requireNonNull(sdkClients.get(site));
    }

    Response sendOverHttp(Request request) {
        return recordOperation("http", new HttpDocumentClient(getApi(request.site())), request);
    }

    Response sendThroughSdk(Request request) {
        return recordOperation("sdk", getSdkClient(request.site()), request);
    }

    List<Operation> getOperations() {
        return List.copyOf(operations);
    }

    long getNanos() {
        return System.nanoTime() - originNanos;
    }

    void logEvent(String event) {
        System.out.printf("%7.1f s  %s%n", getNanos() / 1e9, event);
    }

    private Response recordOperation(String clientName, DocumentClient client, Request request) {
        long startNanos = getNanos();
        Response response = client.sendRequest(request);
        operations.add(new Operation(clientName, startNanos, getNanos(), request, response));
        return response;
    }

    @Override
    public void close() {
        sdkClients.values().forEach(SdkDocumentClient::close);
    }
}
