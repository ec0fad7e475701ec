package io.twinsite.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PayloadPoolTest {
    private static final int MAX_IDLE_BYTES = 1 << 20;

    private final PayloadPool pool = new PayloadPool(MAX_IDLE_BYTES);

    @Test
    void reusesSlightlyLongerArrayForEveryLength() {
        for (int length = 1; length < 1 << 18; length += 1 + length / 500) {
            var entry = takeEntry(length);
            pool.releaseEntry(entry);

            assertThat(entry.buffer().length).isBetween(length + 1, Math.max(80, length + length / 4));
            assertThat(pool.takeBuffer(length)).isSameAs(entry.buffer());
        }
    }

    @Test
    void overwritesReleasedBufferButNotItsPayload() {
        var entry = takeEntry(1);
        entry.buffer()[0] = 7;
        byte[] payload = entry.payload();

        pool.releaseEntry(entry);

        assertThat(payload).containsExactly(7);
        assertThat(entry.buffer()[0]).isNotEqualTo((byte) 7);
    }

    @Test
    void leavesCallersArrayAlone() {
        byte[] payload = new byte[128];

        pool.releaseEntry(new LogEntry(1, LogEntry.COMMAND, payload));

        assertThat(payload).containsOnly(0);
        assertThat(pool.takeBuffer(127)).isNotSameAs(payload);
    }

    @Test
    void boundsIdleBytesAndAdmitsNewSizeWhenFull() {
        List<LogEntry> entries =
                Stream.generate(() -> takeEntry(1023)).limit(2000).toList();
        entries.forEach(pool::releaseEntry);
        var smallEntry = takeEntry(100);

        pool.releaseEntry(smallEntry);
        pool.releaseEntry(takeEntry(100));

        // A new array holds zeros, and a released one does not.
        assertThat(pool.takeBuffer(100)[0]).isNotZero();
        assertThat(Stream.generate(() -> pool.takeBuffer(1023)).limit(2000).filter(buffer -> buffer[0] != 0))
                .hasSizeBetween(1000, MAX_IDLE_BYTES / 1024);
    }

    private LogEntry takeEntry(int length) {
        return new LogEntry(1, LogEntry.COMMAND, pool.takeBuffer(length), length);
    }
}
