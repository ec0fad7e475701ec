package io.twinsite.simulation.check;

import io.twinsite.model.Site;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.simulation.cluster.Scheduler;
import io.twinsite.simulation.workload.Operation;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** P4: nothing changes a locked document before the lock's duration has passed or its holder has used the token. */
final class LockExclusion implements Invariant {
    private final Scheduler scheduler;
    private final CommitHistory history;
    private final Map<Long, Grant> grantsByToken = new LinkedHashMap<>();

    private record Grant(Operation operation, long lockedCas, long protectedUntilNanos) {}

    LockExclusion(Scheduler scheduler, CommitHistory history) {
        this.scheduler = scheduler;
        this.history = history;
    }

    @Override
    public void onRequestSent(Site site, Request request) {
        if (request instanceof Request.Unlock unlock) {
            endProtection(unlock.token());
        } else if (request instanceof Request.Write write) {
            endProtection(write.condition().cas());
        }
    }

    @Override
    public void onOperationCompleted(Operation operation) {
        if (!history.isIntact(operation.site(), operation.getKey())) {
            return;
        }
        if (operation.request() instanceof Request.Lock lock
                && operation.response() instanceof Response.LockGranted granted) {
            long expiryNanos = operation.startNanos() + TimeUnit.MILLISECONDS.toNanos(lock.durationMillis());
            grantsByToken.put(
                    granted.token(),
                    new Grant(operation, granted.document().metadata().cas(), expiryNanos));
        } else if (operation.request() instanceof Request.Write write
                && operation.response() instanceof Response.Written written) {
            Optional.ofNullable(grantsByToken.get(write.condition().cas()))
                    .flatMap(this::findNextState)
                    .ifPresent(next -> Violation.checkThat(
                            next.cas() == written.cas(),
                            "P4: a holder's write replaced a change that it had not seen",
                            operation,
                            next));
        }
    }

    @Override
    public void onQuiescence() {
        for (var grant : grantsByToken.values()) {
            findNextState(grant)
                    .ifPresent(next -> Violation.checkThat(
                            next.commitNanos() >= grant.protectedUntilNanos(),
                            "P4: a locked document changed",
                            grant,
                            next));
        }
    }

    private void endProtection(long token) {
        grantsByToken.computeIfPresent(
                token,
                (_, grant) -> new Grant(
                        grant.operation(),
                        grant.lockedCas(),
                        Math.min(grant.protectedUntilNanos(), scheduler.getNowNanos())));
    }

    private Optional<DocumentHistory.State> findNextState(Grant grant) {
        var site = grant.operation().site();
        return history.getDocument(site, grant.operation().getKey()).getStates().stream()
                .filter(state -> state.cas() > grant.lockedCas())
                .findFirst();
    }
}
