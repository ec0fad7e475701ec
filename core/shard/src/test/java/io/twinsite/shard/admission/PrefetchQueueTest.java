package io.twinsite.shard.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Key;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Update;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PrefetchQueueTest {
    private static final Key KEY = Key.of("pallet-7");

    private final List<Runnable> loadCallbacks = new ArrayList<>();
    private final List<Integer> executedRequests = new ArrayList<>();
    private long nowNanos;
    private boolean isCold = true;
    private final PrefetchQueue queue =
            new PrefetchQueue((_, onLoaded) -> isCold && loadCallbacks.add(onLoaded), Runnable::run, () -> nowNanos);

    @Test
    void keepsOrderOfOneKeyWithoutDelayingOtherKeys() {
        submitRequest(KEY, 1);
        isCold = false;
        submitRequest(KEY, 2);
        submitRequest(Key.of("pallet-8"), 3);

        loadCallbacks.forEach(Runnable::run);

        assertThat(executedRequests).containsExactly(3, 1, 2);
    }

    @Test
    void loadsContentForReadBehindDeleteThatLoadedOnlyMetadata() {
        var delete = new Request.Write(KEY, new Update.Delete(), Condition.ofCas(1));
        queue.runWhenLoaded(delete, 1, () -> executedRequests.add(1));
        submitRequest(KEY, 2);
        submitRequest(KEY, 3);

        loadCallbacks.removeFirst().run();

        assertThat(executedRequests).containsExactly(1);
        loadCallbacks.removeFirst().run();
        assertThat(executedRequests).containsExactly(1, 2, 3);
    }

    @Test
    void loadsAttributesForReadBehindReadThatLoadedOnlyContent() {
        var get = new Request.Get(KEY, /* includeBody= */ true, /* omitsAttributes= */ true);
        queue.runWhenLoaded(get, 1, () -> executedRequests.add(1));
        submitRequest(KEY, 2);

        loadCallbacks.removeFirst().run();

        assertThat(executedRequests).containsExactly(1);
        loadCallbacks.removeFirst().run();
        assertThat(executedRequests).containsExactly(1, 2);
    }

    @Test
    void runsEachRequestOnceAndInOrderWhenFull() {
        List<Integer> expected = IntStream.rangeClosed(0, PrefetchQueue.MAX_WAITING_COUNT)
                .boxed()
                .toList();

        expected.forEach(requestId -> submitRequest(KEY, requestId));

        assertThat(executedRequests).isEqualTo(expected);
        loadCallbacks.forEach(Runnable::run);
        assertThat(executedRequests).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 20, 100})
    void keepsDiskBusyAndItsQueueShortUnderFloodOfColdKeys(int loadsPerTurn) {
        int turnMillis = 10;

        for (int turn = 0; turn < 300; turn++) {
            for (int index = 0; !queue.isFull(); index++) {
                submitRequest(Key.of("key-" + turn + "-" + index), index);
            }
            if (turn > 10) {
                assertThat(loadCallbacks.size() * turnMillis / loadsPerTurn)
                        .as("wait of a drain's load in ms")
                        .isBetween(turnMillis, 100);
            }
            nowNanos += TimeUnit.MILLISECONDS.toNanos(turnMillis);
            for (int count = 0; count < loadsPerTurn && !loadCallbacks.isEmpty(); count++) {
                loadCallbacks.removeFirst().run();
            }
        }
    }

    @Test
    void boundsBytesOfWaitingRequests() {
        int sizeBytes = 1 << 20;
        int expectedWaitingCount = PrefetchQueue.MAX_WAITING_BYTES / sizeBytes;
        for (int round = 0; round < 2; round++) {
            executedRequests.clear();

            IntStream.range(0, 100)
                    .forEach(id -> queue.runWhenLoaded(
                            new Request.Get(Key.of("key-" + id), true), sizeBytes, () -> executedRequests.add(id)));

            assertThat(executedRequests).hasSize(100 - expectedWaitingCount);
            loadCallbacks.forEach(Runnable::run);
            assertThat(executedRequests).hasSize(100);
        }
    }

    private void submitRequest(Key key, int requestId) {
        queue.runWhenLoaded(new Request.Get(key, true), 1, () -> executedRequests.add(requestId));
    }
}
