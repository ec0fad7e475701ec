package io.twinsite.tools.cli;

import io.twinsite.tools.terminal.Terminal;
import java.util.function.Consumer;
import picocli.CommandLine.Option;

/** The {@code --json} mixin. */
public final class OutputOptions {
    @Option(names = "--json", description = "Print the result as one line of JSON.")
    private boolean json;

    public boolean isJson() {
        return json;
    }

    /** Prints {@code result} as JSON, or else through {@code textPrinter}. */
    public <T> void printResult(T result, Consumer<T> textPrinter) {
        if (json) {
            Terminal.printLine(Terminal.formatJson(result));
        } else {
            textPrinter.accept(result);
        }
    }

    /** Prints {@code result} as JSON, or else the line {@code text}. */
    public void printResult(Object result, String text) {
        printResult(result, _ -> Terminal.printLine(text));
    }
}
