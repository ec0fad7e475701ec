package io.twinsite.audit.run;

import io.twinsite.audit.client.HttpApi;
import java.io.UncheckedIOException;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Sums the mutations that a site's nodes report to have sent without a body (rule 9), across their restarts. */
final class OmissionCounter {
    private static final long SAMPLE_INTERVAL_MILLIS = 100;
    private static final Pattern METRIC =
            Pattern.compile("twinsite_replication_elided_mutations_total\\{(?<labels>.*)} (?<value>\\S+)");

    private final HttpApi api;
    private final Map<String, Long> lastValuesByLabels = new HashMap<>();
    private long totalCount;

    OmissionCounter(HttpApi api) {
        this.api = api;
    }

    /** Samples random nodes until {@code running} is false, and returns the total. */
    long countWhile(BooleanSupplier running) {
        while (running.getAsBoolean()) {
            try {
                addSample(api.sendGet("/metrics", BodyHandlers.ofString()).body());
            } catch (UncheckedIOException _) {
                // The node is down.
            }
            Tasks.sleepMillis(SAMPLE_INTERVAL_MILLIS);
        }
        return totalCount;
    }

    private void addSample(String metrics) {
        Matcher matcher = METRIC.matcher(metrics);
        if (matcher.find()) {
            long value = (long) Double.parseDouble(matcher.group("value"));
            long lastValue = Objects.requireNonNullElse(lastValuesByLabels.put(matcher.group("labels"), value), 0L);
            totalCount += value < lastValue ? value : value - lastValue;
        }
    }
}
