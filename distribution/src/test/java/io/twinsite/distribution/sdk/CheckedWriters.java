package io.twinsite.distribution.sdk;

import static org.assertj.core.api.Assertions.assertThat;

import com.couchbase.client.core.error.DurabilityAmbiguousException;
import com.couchbase.client.core.error.RequestCanceledException;
import com.couchbase.client.java.Collection;
import io.twinsite.distribution.fixture.Conditions;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.tools.Polling;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * Threads that each own some keys, write increasing values to them through the SDK with its default retries, and read
 * each key before they overwrite it. A read must return the last acknowledged value or an ambiguous one.
 */
final class CheckedWriters implements AutoCloseable {
    private static final int THREAD_COUNT = 16;
    private static final int KEYS_PER_THREAD = 32;
    private static final Duration WRITE_INTERVAL = Duration.ofMillis(10);

    private final Collection collection;
    private final Map<String, Long> acknowledgedValues = new ConcurrentHashMap<>();
    private final Set<Long> ambiguousValues = ConcurrentHashMap.newKeySet();
    private final List<Throwable> failures = new CopyOnWriteArrayList<>();
    private final AtomicLong writeCount = new AtomicLong();
    private final List<Thread> threads;
    private volatile boolean isStopped;

    CheckedWriters(Collection collection) {
        this.collection = collection;
        threads = Stream.generate(() -> Thread.ofPlatform()
                        .daemon()
                        .uncaughtExceptionHandler((_, failure) -> failures.add(failure))
                        .start(this::writeKeys))
                .limit(THREAD_COUNT)
                .toList();
        waitForWrites();
    }

    /** Waits until every key has, on average, been checked and written once more. */
    void waitForWrites() {
        long expectedCount = writeCount.get() + THREAD_COUNT * KEYS_PER_THREAD;
        Conditions.waitUntil("writes succeed", () -> writeCount.get() >= expectedCount || !failures.isEmpty());
        assertThat(failures).isEmpty();
    }

    /** Stops writing, and asserts that nothing failed, no acknowledged write is lost and the sites are identical. */
    void assertNothingLost(TestCluster cluster) {
        waitForWrites();
        close();
        assertThat(failures).isEmpty();
        acknowledgedValues.keySet().forEach(this::checkKey);
        cluster.assertSitesIdentical();
        System.out.printf("write_count=%d, ambiguous_count=%d%n", writeCount.get(), ambiguousValues.size());
    }

    int getAmbiguousCount() {
        return ambiguousValues.size();
    }

    @Override
    public void close() {
        isStopped = true;
        Conditions.waitUntil("the writers stop", () -> threads.stream().noneMatch(Thread::isAlive));
    }

    private void writeKeys() {
        String prefix = UUID.randomUUID() + "-";
        for (int round = 0; !isStopped; round++) {
            String key = prefix + round % KEYS_PER_THREAD;
            if (acknowledgedValues.containsKey(key)) {
                checkKey(key);
            }
            long value = writeCount.incrementAndGet();
            try {
                collection.upsert(key, value);
                acknowledgedValues.put(key, value);
            } catch (DurabilityAmbiguousException | RequestCanceledException _) {
                ambiguousValues.add(value);
            }
            Polling.sleep(WRITE_INTERVAL);
        }
    }

    private void checkKey(String key) {
        long value = collection.get(key).contentAs(Long.class);
        if (!ambiguousValues.contains(value)) {
            assertThat(value).as(key).isEqualTo(acknowledgedValues.get(key));
        }
    }
}
