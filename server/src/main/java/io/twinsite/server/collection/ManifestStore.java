package io.twinsite.server.collection;

import io.twinsite.model.Content;
import io.twinsite.model.Site;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Update;
import io.twinsite.protocol.http.ProblemCode;
import io.twinsite.server.gateway.Deadline;
import io.twinsite.server.http.ApiException;
import java.time.Duration;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * Reads and extends a site's manifest. Each site writes only its own document, so the two never conflict, and copies into
 * it the entries of the other's, which replication delivers.
 *
 * @param documents executes a request at {@code site}
 */
record ManifestStore(Site site, Function<Request, Response> documents) {
    /** Bounds the attempts of a node whose writes keep losing to those of other nodes. */
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(10);

    record Result(CollectionManifest manifest, boolean wasWritten) {}

    private record Current(CollectionManifest manifest, Condition unchangedCondition) {}

    /**
     * Returns the site's manifest, once it is stored with the other site's entries and {@code change}.
     *
     * @param known entries to put back if the site has lost them
     * @param change may only append, and may run more than once
     */
    Result updateManifest(CollectionManifest known, UnaryOperator<CollectionManifest> change) {
        var deadline = Deadline.fromNow(RETRY_TIMEOUT);
        while (true) {
            CollectionManifest peerManifest = readManifest(site.getPeer()).manifest();
            Current current = readManifest(site);
            CollectionManifest manifest =
                    change.apply(current.manifest().withEntries(known).withEntries(peerManifest));
            if (manifest.getEntryCount() == current.manifest().getEntryCount()) {
                return new Result(manifest, false);
            }
            Response response = documents.apply(new Request.Write(
                    CollectionManifest.getKey(site),
                    new Update.Put(Content.JSON_FLAGS, manifest.toBytes()),
                    current.unchangedCondition()));
            if (!(response instanceof Response.Failure failure)) {
                return new Result(manifest, true);
            }
            boolean isOvertaken = failure.code() == ErrorCode.CAS_MISMATCH || failure.code() == ErrorCode.EXISTS;
            if (!isOvertaken || deadline.hasExpired()) {
                throw describeFailure(failure);
            }
        }
    }

    private Current readManifest(Site writer) {
        Response response = documents.apply(new Request.Get(CollectionManifest.getKey(writer), true));
        if (response instanceof Response.Failure failure) {
            return switch (failure.code()) {
                case NOT_FOUND -> new Current(CollectionManifest.EMPTY, Condition.ABSENT);
                // The other document and the nodes' copies have its entries.
                case DATA_LOST -> new Current(CollectionManifest.EMPTY, Condition.NONE);
                default -> throw describeFailure(failure);
            };
        }
        var document = ((Response.Found) response).document();
        return document.metadata().deleted()
                ? new Current(CollectionManifest.EMPTY, Condition.ABSENT)
                : new Current(
                        CollectionManifest.fromBytes(document.content().body()),
                        Condition.ofCas(document.metadata().cas()));
    }

    private static ApiException describeFailure(Response.Failure failure) {
        ProblemCode code = switch (failure.code()) {
            case INVALID -> ProblemCode.INVALID_STATE;
            case AMBIGUOUS -> ProblemCode.AMBIGUOUS;
            case DISK_FULL -> ProblemCode.DISK_FULL;
            default -> ProblemCode.UNAVAILABLE;
        };
        return new ApiException(code, "cannot update the list of collections: " + failure.message());
    }
}
