package io.twinsite.tools;

/** An expected failure whose message is complete; the command line prints it without a stack trace and exits with 1. */
public class ToolException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public ToolException(String message) {
        super(message);
    }

    public ToolException(String message, Throwable cause) {
        super(message, cause);
    }

    /** Restores the thread's interrupt status and returns the exception to throw. */
    public static ToolException fromInterruption(InterruptedException cause) {
        Thread.currentThread().interrupt();
        return new ToolException("interrupted", cause);
    }
}
