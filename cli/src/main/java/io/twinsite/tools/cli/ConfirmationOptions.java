package io.twinsite.tools.cli;

import io.twinsite.tools.terminal.Terminal;
import picocli.CommandLine.Option;

/** The {@code --yes} mixin of the commands that can lose data. */
public final class ConfirmationOptions {
    @Option(
            names = {"-y", "--yes"},
            description = "Do not ask for confirmation.")
    private boolean confirmed;

    /** Prints {@code consequence}, and throws unless the user confirms. */
    public void confirmAction(String consequence) {
        Terminal.printDiagnostic(consequence);
        if (!confirmed) {
            Terminal.requireConfirmation();
        }
    }
}
