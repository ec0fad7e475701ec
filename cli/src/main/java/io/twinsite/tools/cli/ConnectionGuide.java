package io.twinsite.tools.cli;

import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.protocol.config.ClusterFile.SiteEntry;
import io.twinsite.tools.terminal.Table;
import io.twinsite.tools.terminal.Terminal;
import java.nio.file.Path;
import java.time.Duration;

/** The endpoints and client examples that {@code up} prints. The examples read the password from the environment. */
record ConnectionGuide(ClusterFile cluster, Path directory) {
    /** A write to a locked document can take 40 s. The SDKs' default of 2.5 s can even expire while a client starts. */
    private static final Duration KV_TIMEOUT = Duration.ofSeconds(45);

    void print(boolean detached) {
        var table = new Table("SITE", "CONSOLE", "JAVA SDK CONNECTION STRING");
        for (SiteEntry site : cluster.sites()) {
            table.addRow(site.name(), site.nodes().getFirst().httpUrl(), site.connectionString());
        }
        Terminal.printLine("");
        table.print();
        Terminal.printLine("");
        (formatCurlExample() + "\n" + formatJavaExample() + "\n" + formatNodeJsExample())
                .lines()
                .forEach(Terminal::printLine);
        Terminal.printLine("");
        Terminal.printLine(
                detached ? "Stop the cluster with: " + formatCommand("down") : "Press Ctrl-C to stop the cluster.");
    }

    private String formatCurlExample() {
        Path caFile = cluster.caFile();
        return """
                The password of user %1$s is in %2$s:
                  export TWINSITE_PASSWORD=$(%3$s)

                HTTP:
                  echo "user=%1$s:$TWINSITE_PASSWORD" | curl -K- %4$s-X PUT -d '{"dock":1}' %5$s/v1/documents/pallet-7
                """.formatted(
                        cluster.username(),
                        directory.resolve(ClusterFile.FILE_NAME),
                        formatCommand("password"),
                        caFile == null ? "" : "--cacert " + quoteForShell(caFile.toString()) + " ",
                        cluster.getNodes().getFirst().httpUrl());
    }

    private String formatJavaExample() {
        Path caFile = cluster.caFile();
        String connectionString = cluster.sites().getFirst().connectionString()
                + "?timeout.kvTimeout=%1$ds&timeout.kvDurableTimeout=%1$ds".formatted(KV_TIMEOUT.toSeconds())
                + (caFile == null ? "" : "&security.trustCertificate=" + caFile);
        return """
                Java (com.couchbase.client:java-client):
                  var cluster = Cluster.connect(%s,
                      "%s", System.getenv("TWINSITE_PASSWORD"));
                  cluster.bucket("%s").defaultCollection().upsert("pallet-7", Map.of("dock", 2));
                """.formatted(Terminal.formatJson(connectionString), cluster.username(), cluster.bucket());
    }

    private String formatNodeJsExample() {
        Path caFile = cluster.caFile();
        return """
                Node.js (couchbase), whose connection string takes no =kv or =manager labels:
                  const cluster = await couchbase.connect(%s,
                      { username: "%s", password: process.env.TWINSITE_PASSWORD, timeouts: { kvTimeout: %d, kvDurableTimeout: %<d }%s });
                  await cluster.bucket("%s").defaultCollection().upsert("pallet-7", { dock: 3 });
                """.formatted(
                Terminal.formatJson(cluster.sites().getFirst().formatUnlabeledConnectionString()),
                cluster.username(),
                KV_TIMEOUT.toMillis(),
                caFile == null ? "" : ", security: { trustStorePath: " + Terminal.formatJson(caFile.toString()) + " }",
                cluster.bucket());
    }

    private String formatCommand(String subcommand) {
        String launcher = quoteForShell(System.getProperty("twinsite.launcher", "twinsite"));
        boolean isDefault = directory.equals(ClusterOptions.DEFAULT_DIRECTORY);
        return launcher + " " + subcommand + (isDefault ? "" : " --directory " + quoteForShell(directory.toString()));
    }

    private static String quoteForShell(String word) {
        return word.matches("[\\w./-]+") ? word : "'" + word.replace("'", "'\\''") + "'";
    }
}
