package io.twinsite.tools.api;

import io.twinsite.model.CollectionName;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.CollectionList;
import io.twinsite.tools.Polling;
import io.twinsite.tools.ToolException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Lists and creates one site's collections, and retries while that site elects a leader. Thread-safe. */
public final class CollectionClient {
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(250);

    /** Keeps a request with the longest names within the server's limit. */
    private static final int MAX_NAMES_PER_REQUEST = 200;

    private final ApiClient client;
    private final Set<CollectionName> existingCollections = ConcurrentHashMap.newKeySet();

    public CollectionClient(ApiClient client) {
        this.client = client;
    }

    public CollectionList fetchCollections() {
        return sendRequest(ApiRequest.get(ApiPaths.COLLECTIONS));
    }

    /** Creates those of the scopes and collections in {@code list} that do not exist. Only that needs a permission. */
    public void createCollections(CollectionList list) {
        if (list.equals(CollectionList.ofCollection(CollectionName.DEFAULT))) {
            return;
        }
        List<String> existingScopes = fetchCollections().scopes().stream()
                .map(CollectionList.Scope::name)
                .toList();
        for (CollectionList.Scope scope : list.scopes()) {
            List<String> names = scope.listCollections().stream()
                    .filter(collection -> !existingCollections.contains(collection))
                    .map(CollectionName::getName)
                    .toList();
            if (names.isEmpty() && existingScopes.contains(scope.name())) {
                continue;
            }
            for (int start = 0; start == 0 || start < names.size(); start += MAX_NAMES_PER_REQUEST) {
                var part = new CollectionList.Scope(
                        scope.name(), names.subList(start, Math.min(names.size(), start + MAX_NAMES_PER_REQUEST)));
                sendRequest(ApiRequest.post(ApiPaths.COLLECTIONS).setJsonBody(new CollectionList(List.of(part))));
            }
        }
    }

    /** Sends no request if {@code collection} is known to exist. */
    public void createIfAbsent(CollectionName collection) {
        if (collection.isDefault() || existingCollections.contains(collection)) {
            return;
        }
        synchronized (existingCollections) {
            if (!existingCollections.contains(collection)) {
                createCollections(CollectionList.ofCollection(collection));
            }
        }
    }

    private CollectionList sendRequest(ApiRequest request) {
        long startNanos = System.nanoTime();
        while (true) {
            try {
                CollectionList list = client.fetchJson(request, CollectionList.class);
                existingCollections.addAll(list.listCollections());
                return list;
            } catch (ToolException e) {
                boolean isRefused = e instanceof ApiException problem
                        && problem.getCode().getHttpStatus() < HttpURLConnection.HTTP_INTERNAL_ERROR;
                if (isRefused || System.nanoTime() - startNanos >= RETRY_TIMEOUT.toNanos()) {
                    throw e;
                }
                Polling.sleep(RETRY_INTERVAL);
            }
        }
    }
}
