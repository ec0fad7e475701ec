package io.twinsite.audit.run;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinsite.audit.check.Findings;
import io.twinsite.audit.client.Json;
import io.twinsite.audit.history.Bodies;
import io.twinsite.audit.history.Change;
import io.twinsite.audit.history.Conflict;
import io.twinsite.audit.history.Operation;
import io.twinsite.audit.history.Request;
import io.twinsite.audit.history.Request.Kind;
import io.twinsite.audit.history.Response.Outcome;
import io.twinsite.audit.history.Site;
import io.twinsite.audit.history.Version;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Reads everything that the converged sites hold: documents, verdicts and conflict logs. */
record FinalState(Recorder recorder, Findings findings) {
    private static final int THREAD_COUNT = 256;
    private static final int PAGE_SIZE = 500;

    void readDocuments() {
        var keys = recorder.getOperations().stream()
                .map(operation -> operation.request().key())
                .distinct()
                .toList();
        Tasks.processConcurrently(keys, THREAD_COUNT, key -> {
            List<Long> east = readVector(Site.EAST, key);
            List<Long> west = readVector(Site.WEST, key);
            findings.recordCase("P5 vectors are identical", east.equals(west), key, east, west);
        });
    }

    /** Records the final state of {@code key}, and returns its vector, or nothing for a tombstone, which may be purged at any time. */
    private List<Long> readVector(Site site, String key) {
        var request = new Request(Kind.INSPECT, site, key, 0);
        if (recorder.sendThroughSdk(request).outcome() != Outcome.OK) {
            recorder.sendOverHttp(request);
            return List.of();
        }
        return recorder.getApi(site)
                .fetchJson("/v1/documents/" + key + "/metadata")
                .path("vector")
                .valueStream()
                .map(JsonNode::asLong)
                .toList();
    }

    /** Requests the verdict of every write whose version a response or the change feed revealed. */
    void requestVerdicts(List<Change> changes) {
        var requests = new HashSet<Request>();
        changes.forEach(change -> requests.add(createVerdictRequest(change.key(), change.version())));
        for (Operation operation : recorder.getOperations()) {
            Version version = operation.response().version();
            if (version != null) {
                requests.add(createVerdictRequest(operation.request().key(), version));
            }
        }
        Tasks.processConcurrently(List.copyOf(requests), THREAD_COUNT, recorder::sendOverHttp);
    }

    List<Conflict> readConflicts() {
        var conflicts = new ArrayList<Conflict>();
        for (Site site : Site.values()) {
            conflicts.addAll(listConflicts(site, "site"));
        }
        for (Site site : Site.values()) {
            List<Conflict> both = listConflicts(site, "all");
            findings.recordCase(
                    "P3 either site lists both logs",
                    both.size() == conflicts.size() && Set.copyOf(both).equals(Set.copyOf(conflicts)),
                    site,
                    both.size(),
                    conflicts.size());
        }
        return conflicts;
    }

    private List<Conflict> listConflicts(Site site, String scope) {
        var conflicts = new ArrayList<Conflict>();
        String cursorParameter = "";
        while (true) {
            JsonNode page = recorder.getApi(site)
                    .fetchJson("/v1/conflicts?limit=" + PAGE_SIZE + "&scope=" + scope + cursorParameter);
            page.path("conflicts").forEach(conflict -> conflicts.add(parseConflict(conflict)));
            if (page.path("next_cursor").isNull()) {
                return conflicts;
            }
            cursorParameter = "&cursor=" + page.path("next_cursor").asText();
        }
    }

    private static Conflict parseConflict(JsonNode conflict) {
        JsonNode loser = conflict.path("loser");
        String body = loser.path("body_base64").asText("");
        return new Conflict(
                conflict.path("key").asText(),
                Site.parseName(conflict.path("lost_at").asText()),
                Json.parseVersion(loser),
                Json.parseVersion(conflict.path("winner")),
                loser.path("deleted").asBoolean(),
                body.isEmpty() ? 0 : Bodies.identifyBody(Base64.getDecoder().decode(body)),
                loser.path("body_discarded").asBoolean());
    }

    private static Request createVerdictRequest(String key, Version version) {
        return new Request(Kind.VERDICT, version.site(), key, version.timestamp());
    }
}
