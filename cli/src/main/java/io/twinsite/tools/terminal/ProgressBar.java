package io.twinsite.tools.terminal;

import java.time.Duration;
import java.util.function.Supplier;

/** Shows progress on standard error: a redrawn bar on a terminal, and an occasional line otherwise. */
public final class ProgressBar implements AutoCloseable {
    private static final int BAR_WIDTH = 20;
    private static final String ERASE_LINE = "\r\033[K";
    private static final Duration TERMINAL_INTERVAL = Duration.ofMillis(100);
    private static final Duration LOG_INTERVAL = Duration.ofSeconds(5);

    private final boolean isTerminal = Terminal.isErrorTerminal();
    private final long intervalNanos = (isTerminal ? TERMINAL_INTERVAL : LOG_INTERVAL).toNanos();
    private long lastOutputNanos = System.nanoTime();

    /** Shows {@code completed} of {@code total}, or only the label if {@code total} is 0. Cheap to call often. */
    public void updateProgress(long completed, long total, Supplier<String> label) {
        long nowNanos = System.nanoTime();
        if (nowNanos - lastOutputNanos < intervalNanos) {
            return;
        }
        lastOutputNanos = nowNanos;
        String line = (total > 0 ? formatBar(Math.min(1, (double) completed / total)) : "") + label.get();
        System.err.print(isTerminal ? ERASE_LINE + line : line + "\n");
    }

    /** Erases the bar. */
    @Override
    public void close() {
        if (isTerminal) {
            System.err.print(ERASE_LINE);
        }
    }

    private static String formatBar(double fraction) {
        int filledWidth = (int) (fraction * BAR_WIDTH);
        return "[%s%s] %3d%% "
                .formatted("#".repeat(filledWidth), ".".repeat(BAR_WIDTH - filledWidth), (int) (fraction * 100));
    }
}
