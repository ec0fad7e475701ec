package io.twinsite.distribution.cli;

import static io.twinsite.distribution.fixture.Commands.createCommand;
import static io.twinsite.distribution.fixture.Commands.runCommand;
import static io.twinsite.distribution.fixture.Commands.runTwinsite;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.distribution.fixture.Commands;
import io.twinsite.distribution.fixture.Conditions;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.distribution.sdk.Examples;
import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.tools.local.LocalCluster;
import io.twinsite.tools.local.ManagedProcess;
import io.twinsite.tools.local.TemporaryCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The {@code up} and {@code down} commands. */
class LifecycleIT {
    @AutoClose
    private final TemporaryCluster temporaryCluster = new TemporaryCluster(TestCluster.DEFAULT_OPTIONS);

    private final LocalCluster cluster = temporaryCluster.getCluster();
    private final String directoryOption = "--directory=" + cluster.getDirectory();

    @Test
    void printsWorkingExamplesAndResumesWithTls() throws IOException {
        runPrintedExamples(
                runTwinsite("up", "--detach", directoryOption).assertSuccess().stdout());
        assertThat(runTwinsite("up", directoryOption).assertExitCode(1).stderr())
                .contains("directory is in use");
        assertSecretsAbsentFromProcesses();
        changePassword();

        runTwinsite("down", directoryOption).assertSuccess();
        assertThat(cluster.listRunningProcessNames()).isEmpty();
        assertThat(runTwinsite("up", "--partitions=64", directoryOption)
                        .assertExitCode(1)
                        .stderr())
                .contains("existing=16");
        String tlsGuide = runTwinsite("up", "--detach", "--tls", directoryOption)
                .assertSuccess()
                .stdout();

        assertThat(readExampleDocument()).isEqualTo("{\"dock\":3}");
        assertThat(tlsGuide).contains("couchbases://", "https://");
        runPrintedExamples(tlsGuide);
    }

    @Test
    void stopsClusterWhenAttachedCommandIsTerminated() throws IOException, InterruptedException {
        Path output = cluster.getDirectory().resolve("up.out");
        Process up = Commands.createTwinsiteCommand("up", directoryOption)
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
        Conditions.waitUntilAsserted(() -> assertThat(output).content().contains("Ctrl-C"));

        up.destroy();

        assertThat(up.waitFor(Conditions.TIMEOUT)).isTrue();
        assertThat(cluster.listRunningProcessNames()).isEmpty();
    }

    private void runPrintedExamples(String guide) throws IOException {
        assertThat(guide).doesNotContain(cluster.getClusterFile().password());
        String exportLine = selectLines(guide, "  export .*");
        runCommand(createCommand("bash", "-ec", exportLine + selectLines(guide, "  .* curl .*")))
                .assertSuccess();
        assertThat(readExampleDocument()).isEqualTo("{\"dock\":1}");

        Path source = Files.writeString(
                cluster.getDirectory().resolve("Example.java"),
                "import com.couchbase.client.java.Cluster; void main() { %s cluster.disconnect(); }"
                        .formatted(selectExample(guide, "Java")));
        var java = createCommand("bash", "-ec", exportLine + "\"$JAVA_HOME/bin/java\" \"$0\"", source.toString());
        java.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        runCommand(java).assertSuccess();
        assertThat(readExampleDocument()).isEqualTo("{\"dock\":2}");

        String script = "import * as couchbase from 'couchbase'; %s await cluster.close();"
                .formatted(selectExample(guide, "Node.js"));
        var node = createCommand("bash", "-ec", exportLine + "node --input-type=module --eval \"$0\"", script);
        runCommand(node.directory(Examples.installNodeSdk().toFile())).assertSuccess();
        assertThat(readExampleDocument()).isEqualTo("{\"dock\":3}");
    }

    private void changePassword() throws IOException {
        ClusterFile oldCluster = cluster.getClusterFile();
        Path input = Files.writeString(cluster.getDirectory().resolve("password.txt"), "new-password\r\n");

        runTwinsite("password", "change", "--user=nobody", directoryOption).assertExitCode(2);
        runCommand(Commands.createTwinsiteCommand("password", "change", "--stdin", directoryOption)
                        .redirectInput(input.toFile()))
                .assertSuccess();

        assertThat(cluster.getClusterFile().password()).isEqualTo("new-password");
        PasswordAssertions.assertPasswordReplaced(oldCluster, cluster.getClusterFile());
        assertThat(cluster.getLink().getConditions())
                .isEqualTo(cluster.getSettings().link());
        assertSecretsAbsentFromProcesses();
    }

    private String readExampleDocument() {
        return runTwinsite("document", "get", "pallet-7", directoryOption)
                .assertSuccess()
                .stdout();
    }

    private void assertSecretsAbsentFromProcesses() throws IOException {
        for (ManagedProcess process : cluster.getProcesses()) {
            assertThat(Files.readString(Path.of("/proc/" + process.getPid() + "/cmdline"))
                            + Files.readString(process.getLogFile()))
                    .doesNotContain(
                            cluster.getClusterFile().password(),
                            cluster.getCredentials().peerSecret());
        }
    }

    private static String selectExample(String guide, String heading) {
        return guide.lines()
                .dropWhile(line -> !line.startsWith(heading))
                .skip(1)
                .takeWhile(line -> !line.isEmpty())
                .collect(Collectors.joining("\n"));
    }

    private static String selectLines(String text, String regex) {
        return text.lines().filter(line -> line.matches(regex)).collect(Collectors.joining("\n", "", "\n"));
    }
}
