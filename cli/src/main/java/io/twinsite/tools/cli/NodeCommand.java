package io.twinsite.tools.cli;

import io.twinsite.protocol.config.Durations;
import io.twinsite.protocol.config.NodeName;
import io.twinsite.tools.local.ManagedProcess;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "node",
        description = "Start, stop, kill or pause a node of a cluster started by `up`, or step its clock.")
final class NodeCommand {
    @Mixin
    private final ClusterOptions clusterOptions = new ClusterOptions();

    /** The arguments that all subcommands share. */
    static final class Target {
        @Parameters(paramLabel = "NAME", description = "The node, such as east-1.")
        private @Nullable NodeName name;

        @Mixin
        final OutputOptions output = new OutputOptions();

        NodeName getName() {
            return Objects.requireNonNull(name);
        }

        void printState(String state) {
            output.printResult(Map.of("name", getName(), "state", state), "%s is %s.".formatted(getName(), state));
        }
    }

    @Command(name = "start", description = "Start a node from its data directory.")
    void startNode(@Mixin Target target) {
        clusterOptions.openLocalCluster().startNodes(List.of(target.getName()));
        target.printState("running");
    }

    @Command(name = "stop", description = "Stop a node gracefully (SIGTERM).")
    void stopNode(@Mixin Target target) {
        signalNode(target, ManagedProcess::stop, "stopped");
    }

    @Command(name = "kill", description = "Crash a node (SIGKILL).")
    void killNode(@Mixin Target target) {
        signalNode(target, ManagedProcess::kill, "stopped");
    }

    @Command(name = "pause", description = "Suspend a node (SIGSTOP); its sockets stay open.")
    void pauseNode(@Mixin Target target) {
        signalNode(target, ManagedProcess::pause, "paused");
    }

    @Command(name = "resume", description = "Continue a paused node (SIGCONT).")
    void resumeNode(@Mixin Target target) {
        signalNode(target, ManagedProcess::resume, "running");
    }

    @Command(name = "clock", description = "Offset a node's wall clock until it restarts.")
    void setClockOffset(
            @Mixin Target target,
            @Option(
                            names = "--offset",
                            required = true,
                            paramLabel = "DURATION",
                            description = "Offset from this machine's clock, such as -90s; 0s removes it.")
                    Duration offset) {
        clusterOptions.openLocalCluster().setClockOffset(target.getName(), offset);
        target.output.printResult(
                Map.of("name", target.getName(), "offset_millis", offset.toMillis()),
                "The clock offset of %s is %s.".formatted(target.getName(), Durations.format(offset)));
    }

    private void signalNode(Target target, Consumer<ManagedProcess> action, String resultingState) {
        action.accept(clusterOptions.openLocalCluster().getNodeProcess(target.getName()));
        target.printState(resultingState);
    }
}
