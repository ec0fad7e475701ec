import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;

/** Visits every reachable state breadth-first. Like TLC, it identifies a state by a 64-bit fingerprint. */
final class Search {
    private static final int TABLE_CAPACITY = 1 << 29;

    /** {@code violation} names the invariant and gives a shortest trace, or is null. */
    record Result(long stateCount, String violation) {}

    private record Trace(Trace previous, String action, byte nodeId, byte peerId) {
        String formatSteps() {
            String step = "\n    " + action.formatted((char) ('A' + nodeId), (char) ('A' + peerId));
            return previous == null ? step : previous.formatSteps() + step;
        }
    }

    private record Visit(State state, Trace trace) {}

    private final AtomicLongArray fingerprints = new AtomicLongArray(TABLE_CAPACITY);
    private final Bounds bounds;
    private final Mutant mutant;

    Search(Bounds bounds, Mutant mutant) {
        this.bounds = bounds;
        this.mutant = mutant;
    }

    Result exploreStates() {
        var initialState = new State(bounds.nodeCount());
        addFingerprint(initialState.computeFingerprint());
        List<Visit> frontier = List.of(new Visit(initialState, null));
        long stateCount = 0;
        while (!frontier.isEmpty()) {
            stateCount += frontier.size();
            if (stateCount > TABLE_CAPACITY / 4 * 3) {
                throw new IllegalStateException("too many states: stateCount=" + stateCount + ", bounds=" + bounds);
            }
            for (Visit visit : frontier) {
                if (visit.state().violatedInvariant != null) {
                    return new Result(
                            stateCount,
                            visit.state().violatedInvariant + visit.trace().formatSteps());
                }
            }
            frontier = frontier.parallelStream().mapMulti(this::expandVisit).toList();
        }
        return new Result(stateCount, null);
    }

    private void expandVisit(Visit visit, Consumer<Visit> nextFrontier) {
        for (Transitions.Transition transition : Transitions.listTransitions(bounds, mutant, visit.state())) {
            State next = transition.next();
            if (next.violatedInvariant != null || addFingerprint(next.computeFingerprint())) {
                var trace = new Trace(
                        visit.trace(), transition.action(), (byte) transition.nodeId(), (byte) transition.peerId());
                nextFrontier.accept(new Visit(next, trace));
            }
        }
    }

    private boolean addFingerprint(long fingerprint) {
        for (int slot = (int) fingerprint; ; slot++) {
            slot &= TABLE_CAPACITY - 1;
            if (fingerprints.get(slot) == 0 && fingerprints.compareAndSet(slot, 0, fingerprint)) {
                return true;
            } else if (fingerprints.get(slot) == fingerprint) {
                return false;
            }
        }
    }
}
