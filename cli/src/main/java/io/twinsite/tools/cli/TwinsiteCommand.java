package io.twinsite.tools.cli;

import io.twinsite.tools.ToolException;
import io.twinsite.tools.terminal.CommandLines;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ServiceLoader;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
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
            MigrateCommand.class,
            DocumentCommand.class,
            CollectionCommand.class,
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
        try {
            requireUtf8Arguments();
        } catch (IOException | IllegalArgumentException e) {
            System.exit(ErrorReporter.reportFailure(e));
        }
        int exitCode = commandLine
                .setUsageHelpWidth(HELP_WIDTH)
                .setParameterExceptionHandler((error, _) -> ErrorReporter.reportUsageError(error))
                .setExecutionExceptionHandler((error, _, _) -> ErrorReporter.reportFailure(error))
                .execute(arguments);
        if (exitCode == ExitCode.OK && System.out.checkError()) {
            exitCode = ErrorReporter.reportFailure(new ToolException("cannot write to standard output"));
        }
        System.exit(exitCode);
    }

    /** The JVM replaces each invalid byte of an argument with U+FFFD, which would make different keys equal. */
    private static void requireUtf8Arguments() throws IOException {
        try {
            var _ = Files.readString(Path.of("/proc/self/cmdline"));
        } catch (CharacterCodingException e) {
            throw new IllegalArgumentException(
                    "an argument is not valid UTF-8; pass such a body with --file, and such a key as key_base64 to `load`",
                    e);
        }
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
