package io.twinsite.tools.terminal;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinsite.protocol.http.ApiJson;
import io.twinsite.tools.ToolException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Writes to the standard streams. No control character from a key or a body reaches a terminal. */
public final class Terminal {
    /** C0 and C1 controls, line separators, and the bidirectional controls that reorder displayed text. */
    private static final Pattern CONTROL_CHARACTER =
            Pattern.compile("[\\p{Cc}\\x{061C}\\x{200E}\\x{200F}\\x{2028}-\\x{202E}\\x{2066}-\\x{2069}]");

    private static final int STDIN_DESCRIPTOR = 0;
    private static final int STDOUT_DESCRIPTOR = 1;
    private static final int STDERR_DESCRIPTOR = 2;

    private Terminal() {}

    /** Replaces each control character with its JSON escape, which keeps single-line JSON equivalent. */
    public static String escapeText(String text) {
        if (isPrintableAscii(text)) {
            return text;
        }
        return CONTROL_CHARACTER
                .matcher(text)
                .replaceAll(match -> Matcher.quoteReplacement(
                        "\\u%04x".formatted((int) match.group().charAt(0))));
    }

    /** Escapes like {@link #escapeText}, but keeps line breaks. */
    public static String escapeLines(String text) {
        return text.lines().map(Terminal::escapeText).collect(Collectors.joining("\n"));
    }

    public static void printLine(String text) {
        System.out.println(escapeText(text));
    }

    /** Prints a note or an error to standard error. */
    public static void printDiagnostic(String text) {
        System.err.println(escapeLines(text));
    }

    public static String formatJson(Object value) {
        return escapeText(new String(ApiJson.toBytes(value), UTF_8));
    }

    /** Writes {@code bytes} unchanged to a file or a pipe, and as escaped text to a terminal. */
    public static void printBytes(byte[] bytes) {
        if (isTerminal(STDOUT_DESCRIPTOR)) {
            System.out.println(escapeLines(new String(bytes, UTF_8)));
        } else {
            System.out.writeBytes(bytes);
        }
        if (System.out.checkError()) {
            throw new ToolException("cannot write to standard output");
        }
    }

    static boolean isErrorTerminal() {
        return isTerminal(STDERR_DESCRIPTOR);
    }

    /** Throws unless the user types "yes" at a terminal. */
    public static void requireConfirmation() {
        if (!isTerminal(STDIN_DESCRIPTOR)) {
            throw new ToolException("confirmation is required; pass --yes to confirm without a terminal");
        }
        System.err.print("Type yes to continue: ");
        if (!"yes".equals(IO.readln())) {
            throw new ToolException("not confirmed; nothing was changed");
        }
    }

    private static boolean isPrintableAscii(String text) {
        for (int index = 0; index < text.length(); index++) {
            if (text.charAt(index) < ' ' || text.charAt(index) > '~') {
                return false;
            }
        }
        return true;
    }

    /** {@link System#console} cannot answer this, because it is null whenever standard input is redirected. */
    private static boolean isTerminal(int fileDescriptor) {
        try {
            String device = Files.readSymbolicLink(Path.of("/proc/self/fd/" + fileDescriptor))
                    .toString();
            return device.matches("/dev/(pts/|tty|console).*");
        } catch (IOException _) {
            return false;
        }
    }
}
