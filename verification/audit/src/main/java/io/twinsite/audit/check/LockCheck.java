package io.twinsite.audit.check;

import io.twinsite.audit.history.History;
import io.twinsite.audit.history.Operation;
import io.twinsite.audit.history.Request.Condition;
import io.twinsite.audit.history.Request.Kind;
import io.twinsite.audit.history.Response.Outcome;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** A lock excludes other locks and writes while it is held, and delays nothing for longer than promised. */
record LockCheck(History history, SiteView local, Findings findings) {
    private static final long APPLY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    void checkKey() {
        var locks = local.selectOperations(operation -> operation.hasKind(Kind.LOCK) && operation.mayTakeEffect());
        locks.stream().filter(lock -> lock.hasOutcome(Outcome.OK)).forEach(this::checkExclusion);
        local.selectOperations(operation -> operation.request().isWrite()).forEach(write -> checkLatency(write, locks));
    }

    /** The lock is certainly held from its response until its earliest possible expiry or its holder's next request. */
    private void checkExclusion(Operation lock) {
        var releases = local.selectOperations(operation -> operation.request().condition() == Condition.TOKEN
                && operation.request().operand() == lock.response().cas());
        long heldUntilNanos = releases.stream()
                .mapToLong(Operation::startNanos)
                .reduce(lock.startNanos() + getDurationNanos(lock), Math::min);
        for (Operation other : local.selectOperations(
                operation -> lock.precedes(operation) && operation.endNanos() < heldUntilNanos)) {
            boolean granted = other.hasKind(Kind.LOCK) && other.hasOutcome(Outcome.OK);
            findings.recordCase(
                    "P4 lock excludes others and hides the CAS", !granted && !other.revealsCas(), lock, other);
        }
        for (Operation release : releases) {
            if (release.endNanos() < lock.startNanos() + getDurationNanos(lock)) {
                findings.recordCase(
                        "P4 token is valid until expiry", !release.hasOutcome(Outcome.CONDITION_FAILED), lock, release);
            }
        }
    }

    /** Node faults may cost time, so only the writes whose deadline precedes the first such fault are checked. */
    private void checkLatency(Operation write, List<Operation> locks) {
        long deadlineNanos = APPLY_TIMEOUT_NANOS
                + locks.stream()
                        .filter(lock -> lock.startNanos() < write.startNanos())
                        .mapToLong(lock -> lock.endNanos() + getDurationNanos(lock))
                        .reduce(write.startNanos(), Math::max);
        if (deadlineNanos < history.nodeFaultsStartNanos()) {
            findings.recordCase("P4 write lands within 10 s of expiry", write.endNanos() <= deadlineNanos, write);
        }
        if (write.endNanos() < history.nodeFaultsStartNanos()) {
            findings.recordCase(
                    "P5 link faults fail no write",
                    !write.hasOutcome(Outcome.AMBIGUOUS) && !write.hasOutcome(Outcome.REFUSED),
                    write);
        }
    }

    private static long getDurationNanos(Operation lock) {
        return TimeUnit.SECONDS.toNanos(lock.request().argument());
    }
}
