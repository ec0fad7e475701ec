package io.twinsite.audit.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Counts how often each named check ran and failed, so that a check with no cases is visible. Thread-safe. */
public final class Findings {
    private static final int EXAMPLE_COUNT = 3;

    private final Map<String, Long> caseCounts = new TreeMap<>();
    private final Map<String, List<String>> violations = new TreeMap<>();

    public synchronized void recordCase(String checkName, boolean passed, Object... evidence) {
        caseCounts.merge(checkName, 1L, Long::sum);
        if (!passed) {
            violations
                    .computeIfAbsent(checkName, _ -> new ArrayList<>())
                    .add(Stream.of(evidence).map(Object::toString).collect(Collectors.joining("\n      ")));
        }
    }

    public synchronized Set<String> getFailedChecks() {
        return Set.copyOf(violations.keySet());
    }

    public synchronized String formatReport() {
        var report = new StringBuilder("   CASES VIOLATIONS CHECK\n");
        caseCounts.forEach((checkName, caseCount) -> {
            List<String> examples = violations.getOrDefault(checkName, List.of());
            report.append("%8d %10d %s\n".formatted(caseCount, examples.size(), checkName));
            examples.stream()
                    .limit(EXAMPLE_COUNT)
                    .forEach(example -> report.append("    - ").append(example).append('\n'));
        });
        return report.toString();
    }
}
