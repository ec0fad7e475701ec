package io.twinsite.tools.cli;

import io.twinsite.tools.terminal.CommandLines;
import java.util.ServiceLoader;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The root command and the command line's entry point. */
@Command(
        name = "twinsite",
        description = "Two live document stores, kept identical by a change-stream replicator.",
        versionProvider = TwinsiteCommand.VersionProvider.class,
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            UpCommand.class,
            DownCommand.class,
            StatusCommand.class,
            VerifyCommand.class,
            ImporterCommand.class,
            DocumentCommand.class,
            LoadCommand.class,
            ExportCommand.class,
            BackupCommand.class,
            ConflictsCommand.class,
            ReplicationCommand.class,
            ClusterCommand.class,
            SiteCommand.class,
            LinkCommand.class,
            NodeCommand.class,
            PasswordCommand.class,
            InitCommand.class,
            ServerCommand.class,
        })
public final class TwinsiteCommand {
    private static final int HELP_WIDTH = 110;

    @Mixin
    final ClusterLocation location = new ClusterLocation();

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Show this help.")
    boolean helpRequested;

    @Option(
            names = {"-V", "--version"},
            versionHelp = true,
            description = "Show the version.")
    boolean versionRequested;

    public static void main(String[] arguments) {
        CommandLine commandLine = CommandLines.create(new TwinsiteCommand(), ServiceLoader.load(Subcommand.class));
        System.exit(commandLine
                .setUsageHelpWidth(HELP_WIDTH)
                .setParameterExceptionHandler((error, _) -> ErrorReporter.reportUsageError(error))
                .setExecutionExceptionHandler((error, _, _) -> ErrorReporter.reportFailure(error))
                .execute(arguments));
    }

    static final class VersionProvider implements IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {
                "twinsite " + TwinsiteCommand.class.getPackage().getImplementationVersion()
            };
        }
    }
}
