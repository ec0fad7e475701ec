package io.twinsite.audit;

import io.twinsite.audit.check.Findings;
import io.twinsite.audit.check.HistoryChecker;
import io.twinsite.audit.client.Json;
import io.twinsite.audit.client.LocalCluster;
import io.twinsite.audit.history.History;
import io.twinsite.audit.history.Response.Outcome;
import io.twinsite.audit.history.Site;
import io.twinsite.audit.probe.HttpProbe;
import io.twinsite.audit.probe.OperatorProbe;
import io.twinsite.audit.probe.SdkProbe;
import io.twinsite.audit.run.Directories;
import io.twinsite.audit.run.FaultRun;
import io.twinsite.audit.run.Recorder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Starts a temporary cluster, audits it, and keeps its directory only if a check fails. */
public final class AuditMain {
    private static final String USAGE = "usage: audit SEED NODE_FAULT_SECONDS [OPTION of `twinsite up`]...";
    private static final int DEFAULT_PARTITION_COUNT = 1024;
    private static final Duration DEFAULT_TOMBSTONE_RETENTION = Duration.ofDays(3);

    private AuditMain() {}

    public static void main(String[] arguments) throws IOException {
        if (arguments.length < 2 || !Stream.of(arguments).limit(2).allMatch(argument -> argument.matches("\\d{1,9}"))) {
            System.err.println(USAGE);
            System.exit(2);
        }
        var cluster = new LocalCluster(
                Path.of(System.getProperty("audit.launcher", "bin/twinsite")),
                Files.createTempDirectory("twinsite-audit-"));
        System.out.println("Logs and history.json, kept after a failure: " + cluster.directory());
        var stopCluster = new Thread(() -> cluster.runCommand(List.of("down")));
        Runtime.getRuntime().addShutdownHook(stopCluster);
        cluster.requireCommand(
                Stream.concat(Stream.of("up", "--detach"), Stream.of(arguments).skip(2))
                        .toArray(String[]::new));

        Findings findings = auditCluster(
                cluster,
                Long.parseLong(arguments[0]),
                Duration.ofSeconds(Long.parseLong(arguments[1])),
                String.join(" ", arguments));
        System.out.print(findings.formatReport());
        System.out.println("Failed checks: " + findings.getFailedChecks().size());
        if (!findings.getFailedChecks().isEmpty()) {
            System.exit(1);
        }
        Runtime.getRuntime().removeShutdownHook(stopCluster);
        cluster.requireCommand("down");
        Directories.deleteTree(cluster.directory());
    }

    private static Findings auditCluster(LocalCluster cluster, long seed, Duration nodeFaultDuration, String options)
            throws IOException {
        var findings = new Findings();
        try (var recorder = new Recorder(cluster)) {
            History history = new FaultRun(cluster, recorder, findings, seed)
                    .recordHistory(nodeFaultDuration, parsePartitionCount(options), parseTombstoneRetention(options));
            Json.MAPPER.writeValue(cluster.directory().resolve("history.json").toFile(), history);
            System.out.printf(
                    "%d operations, %d feed lines, %d conflict records; writes: %s%n",
                    history.operations().size(),
                    history.feed().changes().size(),
                    history.conflicts().size(),
                    countWriteOutcomes(history));
            HistoryChecker.checkHistory(history, findings);
            new HttpProbe(cluster, findings).runProbes();
            new SdkProbe(recorder.getSdkClient(Site.WEST).getCollection(), findings).runProbes();
            new OperatorProbe(cluster, findings).runProbes();
        } catch (RuntimeException e) {
            findings.recordCase("Audit completes", false, e, List.of(e.getStackTrace()));
        }
        return findings;
    }

    private static int parsePartitionCount(String options) {
        var matcher = Pattern.compile(".*--partitions[ =](\\d+)").matcher(options);
        return matcher.find() ? Integer.parseInt(matcher.group(1)) : DEFAULT_PARTITION_COUNT;
    }

    private static Duration parseTombstoneRetention(String options) {
        var matcher =
                Pattern.compile(".*tombstone_retention=(\\d+)(ms|s|m|h|d)").matcher(options);
        if (!matcher.find()) {
            return DEFAULT_TOMBSTONE_RETENTION;
        }
        ChronoUnit unit = switch (matcher.group(2)) {
            case "ms" -> ChronoUnit.MILLIS;
            case "s" -> ChronoUnit.SECONDS;
            case "m" -> ChronoUnit.MINUTES;
            case "h" -> ChronoUnit.HOURS;
            default -> ChronoUnit.DAYS;
        };
        return Duration.of(Long.parseLong(matcher.group(1)), unit);
    }

    private static Map<Outcome, Long> countWriteOutcomes(History history) {
        return history.operations().stream()
                .filter(operation -> operation.request().isWrite())
                .collect(Collectors.groupingBy(
                        operation -> operation.response().outcome(), TreeMap::new, Collectors.counting()));
    }
}
