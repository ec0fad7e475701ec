package io.twinsite.tools.cli;

import io.twinsite.protocol.config.ConfigException;
import io.twinsite.tools.ToolException;
import io.twinsite.tools.terminal.Terminal;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Prints a command's error and selects its exit status. Only a defect gets a stack trace. */
final class ErrorReporter {
    private ErrorReporter() {}

    static int reportUsageError(ParameterException error) {
        var command = error.getCommandLine();
        printError(String.valueOf(error.getMessage()));
        if (!UnmatchedArgumentException.printSuggestions(error, System.err)
                && !command.getSubcommands().isEmpty()) {
            command.usage(System.err);
        } else {
            Terminal.printDiagnostic(
                    "See `%s --help`.".formatted(command.getCommandSpec().qualifiedName()));
        }
        return ExitCode.USAGE;
    }

    static int reportFailure(Throwable error) {
        switch (error) {
            case UncheckedIOException _, CompletionException _, ExecutionException _
            when error.getCause() != null -> {
                return reportFailure(Objects.requireNonNull(error.getCause()));
            }
            case NoSuchFileException missing -> printError("no such file or directory: " + missing.getFile());
            case AccessDeniedException denied -> printError("permission denied: " + denied.getFile());
            case FileAlreadyExistsException existing -> printError("file already exists: " + existing.getFile());
            case ToolException _, ConfigException _, IOException _, IllegalArgumentException _ ->
                printError(String.valueOf(error.getMessage()));
            default -> error.printStackTrace();
        }
        return error instanceof IllegalArgumentException ? ExitCode.USAGE : ExitCode.SOFTWARE;
    }

    private static void printError(String message) {
        Terminal.printDiagnostic("twinsite: " + message);
    }
}
