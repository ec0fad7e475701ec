package io.twinsite.tools.cli;

import io.twinsite.tools.terminal.Terminal;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "password",
        description = "Print the password in cluster.json, for use in a shell variable, or change one.",
        subcommands = PasswordChangeCommand.class)
final class PasswordCommand implements Runnable {
    @Mixin
    private final ClusterOptions clusterOptions = new ClusterOptions();

    @Override
    public void run() {
        Terminal.printLine(clusterOptions.readClusterFile().password());
    }
}
