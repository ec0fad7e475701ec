package io.twinsite.bench.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Counts violations by kind and keeps the first few descriptions of each. Thread-safe. */
public final class Violations {
    private static final int MAX_EXAMPLES_PER_KIND = 3;

    private final Map<String, Long> counts = new TreeMap<>();
    private final List<String> examples = new ArrayList<>();

    public synchronized void addViolation(ViolationKind kind, Supplier<String> description) {
        if (counts.merge(kind.getLabel(), 1L, Long::sum) <= MAX_EXAMPLES_PER_KIND) {
            examples.add(kind.getLabel() + ": " + description.get());
        }
    }

    public synchronized Map<String, Long> getCounts() {
        return new TreeMap<>(counts);
    }

    synchronized List<String> getExamples() {
        return examples.stream().sorted().toList();
    }
}
