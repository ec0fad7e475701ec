package io.twinsite.bench.check;

import static io.twinsite.model.Site.EAST;
import static io.twinsite.model.Site.WEST;

import io.twinsite.bench.history.Operation;
import io.twinsite.bench.history.OperationType;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import org.jspecify.annotations.Nullable;

/** Checks P1 and P5 for one key: both sites end in the same state, which has resolved every acknowledged write. */
final class FinalStateCheck {
    private FinalStateCheck() {}

    static void checkFinalReads(KeyHistory history) {
        Operation eastRead = findFinalRead(history, EAST);
        Operation westRead = findFinalRead(history, WEST);
        if (eastRead == null || westRead == null) {
            history.reportViolation(ViolationKind.COMPARISON_INCOMPLETE, "a site did not answer the final read");
            return;
        }
        if (!eastRead.vector().equals(westRead.vector()) || eastRead.bodyId() != westRead.bodyId()) {
            history.reportViolation(ViolationKind.SITES_DIFFER, "the final reads differ", eastRead, westRead);
        }
        for (Site site : Site.values()) {
            for (Operation write : history.getSite(site).observations()) {
                Version version = write.getVectorVersion(site);
                boolean isResolved = eastRead.vector().coversVersion(version)
                        && westRead.vector().coversVersion(version);
                if (write.type().isWrite() && !isResolved) {
                    history.reportViolation(
                            ViolationKind.DROPPED_WRITE,
                            "an acknowledged write has no verdict",
                            write,
                            eastRead,
                            westRead);
                }
            }
        }
    }

    private static @Nullable Operation findFinalRead(KeyHistory history, Site site) {
        for (Operation observation : history.getSite(site).observations().reversed()) {
            if (observation.type() == OperationType.FINAL_READ) {
                return observation;
            }
        }
        return null;
    }
}
