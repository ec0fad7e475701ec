package io.twinsite.audit.probe;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinsite.audit.check.Findings;
import io.twinsite.audit.client.Json;
import io.twinsite.audit.client.LocalCluster;
import io.twinsite.audit.client.LocalCluster.CommandResult;
import io.twinsite.audit.history.Site;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** An operator's commands: finding why replication is behind, and explaining, restoring and purging a loser. */
public final class OperatorProbe {
    private static final String KEY = "probe-conflict";

    private final LocalCluster cluster;
    private final Expectations expectations;

    public OperatorProbe(LocalCluster cluster, Findings findings) {
        this.cluster = cluster;
        expectations = new Expectations("Probe: command line", findings);
    }

    public void runProbes() throws IOException {
        expectations.expectExit(2, runCommand("status --unknown"));
        expectations.expectExit(1, runCommand("document get probe-missing"));
        probeLoad();
        probeConflict();
    }

    private void probeLoad() throws IOException {
        Path file = cluster.directory().resolve("load.jsonl");
        Files.writeString(
                file,
                "\uFEFF{\"key\": \"probe-load\", \"body\": {\"dock\":  1.0}}\r\n\r\n{\"key\": \"probe-load\", \"body\": 2}\r\n{\r\n");
        expectations.expectExit(1, cluster.runCommand(List.of("load", file.toString())), "line 4");
        expectations.expectExit(0, runCommand("document get probe-load"), "{\"dock\":  1.0}");
    }

    private void probeConflict() {
        expectations.expectExit(0, runCommand("replication pause"));
        for (Site site : Site.values()) {
            expectations.expectExit(
                    0, runCommand("document put %s %s --site %s".formatted(KEY, site.getName(), site.getName())));
        }
        expectations.expectExit(1, runCommand("status --check --json"), "replication_paused");
        expectations.expectExit(0, runCommand("replication resume"));
        expectations.expectExit(0, runCommand("verify"));

        JsonNode conflicts = Json.parseTree(
                        runCommand("conflicts list --json --key " + KEY).output())
                .path("conflicts");
        expectations.expectEqual("record count of two concurrent writes", 1, conflicts.size());
        String id = conflicts.at("/0/id").asText();
        expectations.expectExit(0, runCommand("document explain --json " + KEY), id);
        expectations.expectExit(0, runCommand("conflicts restore --yes " + id));
        expectations.expectExit(1, runCommand("conflicts restore --yes " + id));
        expectations.expectExit(0, runCommand("verify"));
        expectations.expectExit(
                0,
                runCommand("document get " + KEY),
                conflicts.at("/0/loser/version/site").asText());

        expectations.expectExit(0, runCommand("conflicts export --key " + KEY), id);
        expectations.expectExit(0, runCommand("conflicts purge --yes --until 0s"));
        expectations.expectExit(0, runCommand("conflicts export --key " + KEY), "\"conflict_count\":0", "record_count");
    }

    private CommandResult runCommand(String line) {
        return cluster.runCommand(List.of(line.split(" ")));
    }
}
