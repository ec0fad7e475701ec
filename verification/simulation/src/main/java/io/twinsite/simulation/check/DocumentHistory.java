package io.twinsite.simulation.check;

import io.twinsite.model.Mutation;
import io.twinsite.model.Version;
import io.twinsite.partition.api.Change;
import io.twinsite.simulation.workload.Operation;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Everything that one site committed for one key. */
final class DocumentHistory {
    private final List<State> states = new ArrayList<>(List.of(new State(0, 0, Change.Kind.DELETE, Version.NONE, 0)));
    private final Map<Version, Mutation> streamedWrites = new LinkedHashMap<>();

    private final Set<Version> earlierVersions = new HashSet<>();

    /** The document from {@code commitNanos}, when the first replica applied the change, until the next state. */
    record State(long commitNanos, long changeSequence, Change.Kind kind, Version version, long cas) {
        boolean isDeleted() {
            return kind.isRemoval();
        }
    }

    /** Returns the states in commit order; the first is the absent document, or the initial state of a branch. */
    List<State> getStates() {
        return states;
    }

    /** Sets the state with which a branch starts after a disaster. */
    void setInitialState(State state) {
        states.set(0, state);
    }

    /** Returns the versions that preceded the initial state, as far as the change feed retained them. */
    Set<Version> getEarlierVersions() {
        return earlierVersions;
    }

    /** Returns this site's writes in stream order. */
    Map<Version, Mutation> getStreamedWrites() {
        return streamedWrites;
    }

    /** Returns the states that were current at some time during {@code operation}. */
    List<State> listStatesDuring(Operation operation) {
        return listStatesSince(operation.startNanos());
    }

    /** Returns the state that was current at {@code startNanos}, and all later ones. */
    List<State> listStatesSince(long startNanos) {
        return states.subList(Math.max(0, findLastIndex(state -> state.commitNanos() < startNanos)), states.size());
    }

    /** Returns the index of the state in which {@code version} was stored, or -1. */
    int findWriteIndex(Version version) {
        int index = findLastIndex(
                state -> state.kind() != Change.Kind.IMPORT && state.version().equals(version));
        if (index < 0 || states.get(index).kind() != Change.Kind.EXPIRE) {
            return index;
        }
        // A merge can store a version that has already expired.
        int putIndex = findLastIndex(
                state -> state.kind() == Change.Kind.PUT && state.version().equals(version));
        return putIndex < 0 ? index : putIndex;
    }

    boolean hasExpired(Version version) {
        return findLastIndex(state ->
                        state.kind() == Change.Kind.EXPIRE && state.version().equals(version))
                >= 0;
    }

    /** Returns the index of the last matching state, or -1. */
    int findLastIndex(Predicate<State> matcher) {
        int index = states.size() - 1;
        while (index >= 0 && !matcher.test(states.get(index))) {
            index--;
        }
        return index;
    }
}
