package io.twinsite.server.gateway;

import io.twinsite.model.Key;
import io.twinsite.model.Version;
import io.twinsite.partition.api.Verdict;
import io.twinsite.partition.api.WriteEvidence;
import io.twinsite.recovery.LeaderRecovery;
import io.twinsite.server.http.ApiException;
import io.twinsite.server.node.NodeServices;
import java.time.Duration;
import java.util.concurrent.Semaphore;

/** Finds out what became of one of this site's writes. */
public final class VerdictGateway {
    private static final long MIN_POLL_INTERVAL_MILLIS = 10;
    private static final long MAX_POLL_INTERVAL_MILLIS = 500;
    private static final LeaderRouter.Policy REMOTE_POLICY =
            new LeaderRouter.Policy(Duration.ZERO, Duration.ofSeconds(2), true);

    /** Each waits for its timeout while the link is silent. Further verdicts are pending at once. */
    private static final int MAX_REMOTE_QUERY_COUNT = 2048;

    private final Semaphore remoteQueryPermits = new Semaphore(MAX_REMOTE_QUERY_COUNT);
    private final LeaderRouter router;
    private final DocumentGateway documents;
    private final Procedure<Write, WriteEvidence> evidenceProcedure;
    private final Procedure<Query, Verdict> verdictProcedure;

    record Write(Key key, Version version) {}

    record Query(Key key, Version version, long sourceSequence) {}

    VerdictGateway(NodeServices services, LeaderRouter router, LocalReplicas replicas, DocumentGateway documents) {
        this.router = router;
        this.documents = documents;
        this.evidenceProcedure = new Procedure<>(
                services,
                "document.find_write_evidence",
                Write.class,
                WriteEvidence.class,
                write -> replicas.readLeader(
                        router.getPartition(write.key()),
                        replica -> LeaderRecovery.findWriteEvidence(replica, write.key(), write.version())));
        this.verdictProcedure = new Procedure<>(
                services,
                "document.find_verdict",
                Query.class,
                Verdict.class,
                query -> replicas.queryLeader(
                        router.getPartition(query.key()),
                        queries -> queries.findVerdict(query.key(), query.version(), query.sourceSequence())));
    }

    /** Blocks for up to {@code timeout} while the verdict is pending. */
    public Verdict findVerdict(Key key, long timestamp, Duration timeout) {
        var version = new Version(timestamp, router.getLocalSite());
        var deadline = Deadline.fromNow(timeout);
        WriteEvidence evidence = fetchEvidence(key, version);
        for (long intervalMillis = MIN_POLL_INTERVAL_MILLIS;
                ;
                intervalMillis = Math.min(2 * intervalMillis, MAX_POLL_INTERVAL_MILLIS)) {
            Verdict verdict =
                    evidence.decideVerdict(sourceSequence -> queryOtherSite(new Query(key, version, sourceSequence)));
            if (verdict != Verdict.PENDING || deadline.hasExpired()) {
                return verdict;
            }
            Blocking.sleepFor(Duration.ofMillis(intervalMillis));
            if (!evidence.targetVerified()) {
                evidence = fetchEvidence(key, version).mergeEarlier(evidence);
            }
        }
    }

    private WriteEvidence fetchEvidence(Key key, Version version) {
        // A linearizable read first, so that a deposed leader does not deny a write that its successor accepted.
        documents.inspectKey(version.site(), key);
        return router.callLeader(
                version.site(), key, evidenceProcedure, new Write(key, version), LeaderRouter.Policy.QUERY);
    }

    private Verdict queryOtherSite(Query query) {
        if (!remoteQueryPermits.tryAcquire()) {
            return Verdict.PENDING;
        }
        try {
            return router.callLeader(
                    router.getLocalSite().getPeer(), query.key(), verdictProcedure, query, REMOTE_POLICY);
        } catch (ApiException unreachable) {
            return Verdict.PENDING;
        } finally {
            remoteQueryPermits.release();
        }
    }
}
