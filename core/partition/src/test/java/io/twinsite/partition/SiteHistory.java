package io.twinsite.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Key;
import io.twinsite.model.Mutation;
import io.twinsite.model.Version;
import io.twinsite.partition.api.Change;
import io.twinsite.partition.api.ChangeCursor;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.testing.Reply;
import io.twinsite.partition.testing.Requests;
import io.twinsite.partition.testing.TestSite;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Records what one site's clients and stream saw, and checks it against the promises. */
final class SiteHistory {
    private final TestSite site;
    private final Map<WriteId, Mutation> streamedWrites = new LinkedHashMap<>();
    private final List<WriteId> storedWrites = new ArrayList<>();
    private final Map<Key, Change> lastChanges = new HashMap<>();
    private final List<Operation> operations = new ArrayList<>();
    private ChangeCursor cursor = ChangeCursor.START;
    private long streamedSequence;

    private record WriteId(Key key, Version version) {}

    private record Operation(Request request, Reply reply) {}

    SiteHistory(TestSite site) {
        this.site = site;
    }

    Reply submitRequest(Request request) {
        var reply = site.submitRequest(request);
        operations.add(new Operation(request, reply));
        return reply;
    }

    /** Consumes the stream and the change feed, and checks that no version or CAS went down. */
    void recordCommittedChanges() {
        for (var mutation :
                site.getPartition().getOutboundStream().readMutations(streamedSequence + 1, Integer.MAX_VALUE)) {
            assertThat(mutation.sequence()).isEqualTo(++streamedSequence);
            if (mutation.kind() == Mutation.Kind.PUT || mutation.kind() == Mutation.Kind.DELETE) {
                assertThat(streamedWrites.put(new WriteId(mutation.key(), mutation.version()), mutation))
                        .isNull();
            }
        }
        var page = site.getQueries().readChanges(cursor, Integer.MAX_VALUE);
        page.changes().forEach(this::recordChange);
        cursor = page.nextCursor();
    }

    /** Checks that each of this site's streamed writes was stored or logged at {@code target}, exactly once. */
    void checkVerdicts(SiteHistory target) {
        var verdicts = new ArrayList<>(target.storedWrites);
        verdicts.addAll(target.listLosers());
        verdicts.removeIf(write -> write.version().site() != site.getSite());
        assertThat(verdicts).containsExactlyInAnyOrderElementsOf(streamedWrites.keySet());
        assertThat(listLosers()).noneMatch(streamedWrites::containsKey).hasSize((int)
                site.getStatus().conflictsLost());
        assertThat(site.listConflicts())
                .allMatch(conflict -> conflict.winnerVersion().isNewerThan(conflict.loserVersion()));
    }

    /** Checks that every request was answered, and that each put had exactly the effect that its answer claims. */
    void checkReplies() {
        var streamedBodies = streamedWrites.values().stream()
                .map(mutation -> Requests.toText(mutation.content()))
                .toList();
        var lostBodies = site.listConflicts().stream()
                .map(conflict -> Requests.toText(conflict.loserContent()))
                .toList();
        for (var operation : operations) {
            var response = operation.reply().getResponse(Response.class);
            if (operation.request() instanceof Request.Write write && write.update() instanceof Update.Put put) {
                String body = new String(put.body(), StandardCharsets.UTF_8);
                long streamedCount =
                        streamedBodies.stream().filter(body::equals).count();
                long lostCount = lostBodies.stream().filter(body::equals).count();
                var code = response instanceof Response.Failure failure ? failure.code() : null;
                if (code == ErrorCode.AMBIGUOUS) {
                    assertThat(streamedCount + lostCount).isLessThanOrEqualTo(1);
                } else {
                    assertThat(streamedCount).isEqualTo(code == null ? 1 : 0);
                    assertThat(lostCount).isEqualTo(code == ErrorCode.LOST_TO_HOLDER ? 1 : 0);
                }
            }
        }
    }

    private void recordChange(Change change) {
        var previous = lastChanges.put(change.key(), change);
        if (previous != null) {
            assertThat(change.cas()).isGreaterThan(previous.cas());
            assertThat(change.version()).isGreaterThanOrEqualTo(previous.version());
        }
        if (change.kind() != Change.Kind.IMPORT) {
            storedWrites.add(new WriteId(change.key(), change.version()));
        }
    }

    private List<WriteId> listLosers() {
        return site.listConflicts().stream()
                .map(conflict -> new WriteId(conflict.key(), conflict.loserVersion()))
                .toList();
    }
}
