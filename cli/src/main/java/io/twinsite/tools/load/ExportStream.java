package io.twinsite.tools.load;

import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.atomic.AtomicBoolean;

/** Marks the output of an export that ends before its first write, because programs other than {@code load} accept an empty input. */
public final class ExportStream extends OutputStream {
    private final OutputStream target;
    private final AtomicBoolean isStarted = new AtomicBoolean();

    public ExportStream(OutputStream target) {
        this.target = target;
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value});
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        isStarted.set(true);
        target.write(bytes, offset, length);
    }

    /** May be called from any thread, and does not wait for a blocked write. */
    public void markIncompleteIfUnstarted() {
        try {
            if (!isStarted.getAndSet(true)) {
                Exporter.writeIncompleteRecord(target);
            }
        } catch (IOException _) {
            // The exit code reports the failure of the export.
        }
    }
}
