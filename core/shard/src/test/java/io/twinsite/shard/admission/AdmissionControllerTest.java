package io.twinsite.shard.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.twinsite.model.Key;
import io.twinsite.model.Limits;
import io.twinsite.partition.api.BodyEdit;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.SmallWrite;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.shard.StoreCounter;
import io.twinsite.scheduler.MemoryBudget;
import io.twinsite.scheduler.PressureLevel;
import io.twinsite.scheduler.ShardScheduler;
import io.twinsite.scheduler.WorkClass;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdmissionControllerTest implements AdmissionController.Host {
    private static final Key HOT_KEY = Key.of("pallet-7");
    private static final Key COLD_KEY = Key.of("cold");
    private static final int TURN_MILLIS = 10;
    private static final int REQUESTS_PER_TURN = 200;

    private final ShardScheduler scheduler = new ShardScheduler(this::getMonotonicNanos);
    private final AdmissionController controller = new AdmissionController(
            this, scheduler.getQueue(WorkClass.CLIENT), MemoryBudget.createRoot("shard", 1 << 30), 1);
    private final List<Request> startedRequests = new ArrayList<>();
    private final List<Runnable> commitActions = new ArrayList<>();
    private final List<Runnable> scans = new ArrayList<>();
    private long nowNanos;
    private int freeSlotCount;
    private int keyCount;
    private int smallWriteCount;
    private final List<Runnable> loads = new ArrayList<>();
    private long refusalCount;

    private final class Call implements RequestCallback {
        final long arrivalNanos = nowNanos;
        long delayMillis = -1;
        boolean isStarted;
        boolean isRefused;
        boolean isDisconnected;

        @Override
        public void accept(Response refusal) {
            assertThat(isStarted || isRefused).isFalse();
            isRefused = true;
            delayMillis = NANOSECONDS.toMillis(nowNanos - arrivalNanos);
        }

        @Override
        public boolean isAbandoned() {
            return isDisconnected;
        }

        @Override
        public void onExecutionStarted() {
            assertThat(isStarted || isRefused).isFalse();
            isStarted = true;
            delayMillis = NANOSECONDS.toMillis(nowNanos - arrivalNanos);
        }
    }

    /** Connections whose port applies the fair share. */
    private final class Connections {
        private final long[] dueNanos;
        private final int arrivalsPerTurn;
        private final Random random = new Random(1);

        Connections(int count, int arrivalsPerTurn) {
            this.dueNanos = new long[count];
            this.arrivalsPerTurn = arrivalsPerTurn;
        }

        /** Returns the calls of each connection that reached the shard. */
        List<List<Call>> runLoad(int turnCount) {
            List<List<Call>> calls = Stream.<List<Call>>generate(ArrayList::new)
                    .limit(dueNanos.length)
                    .toList();
            for (int turn = 0; turn < turnCount; turn++) {
                long intervalNanos = controller.getFairShare().getIntervalNanos();
                for (int count = 0; count < arrivalsPerTurn; count++) {
                    int index = random.nextInt(dueNanos.length);
                    if (intervalNanos == FairShare.UNLIMITED || dueNanos[index] <= nowNanos) {
                        dueNanos[index] = FairShare.computeNextDueNanos(dueNanos[index], nowNanos, intervalNanos);
                        calls.get(index).add(submitCall(new Request.Get(createKey(), true)));
                    }
                }
                AdmissionControllerTest.this.runLoad(1, 0);
            }
            return calls;
        }
    }

    @Test
    void queuesCopiesOfSmallWritesThatExceedCapacity() {
        var batch = new RequestBatch();
        List.of("first", HOT_KEY.toString(), "third", "fourth", "fifth")
                .forEach(name -> addSmallPut(batch, Key.of(name)));
        freeSlotCount = 3;

        controller.submitBatch(batch);
        batch.clear();
        runLoad(1, 0);

        assertThat(smallWriteCount).isEqualTo(2);
        assertThat(startedRequests)
                .extracting(request -> new Key(((Update.Put) ((Request.Write) request).update()).body()).toString())
                .containsExactly("first", HOT_KEY.toString(), "third", "fourth", "fifth");
        assertThat(controller.getRequestCount()).isEqualTo(5);
    }

    @Test
    void keepsSmallWriteBehindLoadOfItsKey() {
        var batch = new RequestBatch();
        batch.addRequest(new Request.Get(COLD_KEY, true), new Call());
        addSmallPut(batch, COLD_KEY);
        freeSlotCount = 2;

        controller.submitBatch(batch);
        loads.getFirst().run();

        assertThat(startedRequests).hasExactlyElementsOfTypes(Request.Get.class, Request.Write.class);
    }

    @Test
    void keepsSmallWriteBehindLargeWriteOfItsKey() {
        var batch = new RequestBatch();
        var largePut = new Update.Put(0, new byte[2 << 20]);
        batch.addRequest(new Request.Write(Key.of("other"), largePut, Condition.NONE), new Call());
        batch.addRequest(new Request.Write(COLD_KEY, largePut, Condition.NONE), new Call());
        addSmallPut(batch, COLD_KEY);
        freeSlotCount = 3;

        controller.submitBatch(batch);

        assertThat(startedRequests).extracting(Request::key).containsExactly(Key.of("other"));
    }

    @Test
    void absorbsBurstWithoutRefusals() {
        List<Call> calls = runLoad(1, 40 * REQUESTS_PER_TURN);
        runLoad(40, 0);

        assertThat(calls).allMatch(call -> call.isStarted);
    }

    @Test
    void keepsThroughputAndRefusesExcessOnArrivalUnderLastingOverload() {
        runLoad(200, 2 * REQUESTS_PER_TURN);
        refusalCount = 0;

        List<Call> calls = runLoad(200, 2 * REQUESTS_PER_TURN);
        runLoad(50, REQUESTS_PER_TURN / 2);

        assertThat(calls).allMatch(call -> call.isRefused ? call.delayMillis == 0 : call.delayMillis <= 120);
        assertThat(calls).filteredOn(call -> call.isStarted).hasSize(200 * REQUESTS_PER_TURN);
        assertThat(refusalCount).isEqualTo(200 * REQUESTS_PER_TURN);
        assertThat(runLoad(1, REQUESTS_PER_TURN / 2)).allMatch(call -> call.isStarted && call.delayMillis == 0);
    }

    @ParameterizedTest
    @CsvSource({"1, 2", "1, 20", "8, 5", "1000, 5"})
    void sharesCapacityEquallyAmongFloodingConnections(int floodCount, int overloadFactor) {
        var connections = new Connections(floodCount, overloadFactor * REQUESTS_PER_TURN);
        connections.runLoad(300);
        refusalCount = 0;

        List<List<Call>> callsByConnection = connections.runLoad(2000);

        assertThat(refusalCount).as("refusals by the shard").isZero();
        assertThat(controller.getThreadPressure()).isEqualTo(PressureLevel.HIGH);
        int expectedCount = 2000 * REQUESTS_PER_TURN / floodCount;
        assertThat(callsByConnection.stream().map(List::size))
                .allSatisfy(count -> assertThat(count).isCloseTo(expectedCount, withinPercentage(3)));
        assertThat(callsByConnection.stream()
                        .flatMap(List::stream)
                        .mapToLong(call -> call.delayMillis)
                        .max()
                        .orElseThrow())
                .isLessThanOrEqualTo(NANOSECONDS.toMillis(DelayLimit.TARGET_DELAY_NANOS));
    }

    @Test
    void removesShareAfterOverload() {
        new Connections(1000, 5 * REQUESTS_PER_TURN).runLoad(300);

        runLoad(200, REQUESTS_PER_TURN / 2);

        assertThat(controller.getFairShare().getIntervalNanos()).isEqualTo(FairShare.UNLIMITED);
        assertThat(controller.getThreadPressure()).isEqualTo(PressureLevel.NORMAL);
    }

    @Test
    void refusesAndDelaysOnlyTheKeyThatFloodsTheShard() {
        var otherCalls = new ArrayList<Call>();

        for (int turn = 0; turn < 300; turn++) {
            IntStream.range(0, 3 * REQUESTS_PER_TURN).forEach(_ -> submitCall(new Request.Get(HOT_KEY, true)));
            otherCalls.addAll(runLoad(1, 20));
        }
        runLoad(2, 0);

        assertThat(refusalCount).isGreaterThan(100_000);
        assertThat(controller.getFairShare().getIntervalNanos()).isEqualTo(FairShare.UNLIMITED);
        assertThat(otherCalls).allMatch(call -> call.isStarted && call.delayMillis <= 2 * TURN_MILLIS);
    }

    @Test
    void refusesWaitingRequestsBeforeClientTimeoutWhileNothingCommits() {
        Call call = submitCall(new Request.Get(HOT_KEY, true));

        nowNanos += AdmissionController.MAX_DELAY_NANOS + 1;
        controller.tick();

        assertThat(call.isRefused).isTrue();
        assertThat(scheduler.hasPendingWork()).isFalse();
    }

    @Test
    void startsNoRequestWhoseClientDisconnectedWhileItWaited() {
        submitCall(new Request.Get(HOT_KEY, true)).isDisconnected = true;
        Request firstWrite = createLargeWrite();
        submitCall(firstWrite);
        Call secondWrite = submitCall(createLargeWrite());
        runLoad(2, 0);

        secondWrite.isDisconnected = true;
        commitActions.removeFirst().run();

        assertThat(startedRequests).containsExactly(firstWrite);
        assertThat(refusalCount).isEqualTo(2);
    }

    @Test
    void startsReleaseAtOnceButAfterEarlierRequestsForItsKey() {
        var read = new Request.Get(HOT_KEY, true);
        var release = new Request.Unlock(HOT_KEY, 1);

        submitCall(new Request.Get(Key.of("other"), true));
        submitCall(read);
        submitCall(release);

        assertThat(startedRequests).containsExactly(read, release);
    }

    @Test
    void startsReleaseAndItsKeysLargeWritesAheadOfOtherKeysLargeWrites() {
        Request staleWrite = createLargeWrite(HOT_KEY, Condition.NONE);
        Request holderWrite = createLargeWrite(HOT_KEY, Condition.ofCas(Limits.MIN_LOCK_TOKEN));
        Request otherWrite = createLargeWrite();
        List.of(otherWrite, createLargeWrite(), staleWrite, staleWrite).forEach(this::submitCall);
        runLoad(10, 0);
        assertThat(startedRequests).containsExactly(otherWrite, staleWrite);

        submitCall(holderWrite);

        assertThat(startedRequests).containsExactly(otherWrite, staleWrite, staleWrite, holderWrite);
    }

    @Test
    void keepsKeyOrderWhileHoldersPatchIsScanned() {
        var patch = new Update.Patch(
                List.of(), List.of(new BodyEdit(BodyEdit.Operation.UPSERT, "a", new byte[1 << 20], false)));
        var stalePatch = new Request.Write(HOT_KEY, patch, Condition.EXISTS);
        var holderPatch = new Request.Write(HOT_KEY, patch, Condition.ofCas(Limits.MIN_LOCK_TOKEN));
        var read = new Request.Get(HOT_KEY, true);
        runLoad(1, 0);
        List.of(stalePatch, holderPatch, read).forEach(this::submitCall);
        assertThat(startedRequests).containsExactly(stalePatch);

        List.copyOf(scans).reversed().forEach(Runnable::run);

        assertThat(startedRequests).containsExactly(stalePatch, holderPatch, read);
    }

    @Test
    void boundsRequestsThatReleaseStartsInOneTurn() {
        IntStream.range(0, 10_000).forEach(_ -> submitCall(new Request.Get(HOT_KEY, true)));

        Call release = submitCall(new Request.Unlock(HOT_KEY, 1));

        assertThat(release.isStarted).isTrue();
        assertThat(startedRequests.size()).isLessThan(5000).isEqualTo(10_001 - (int) refusalCount);
    }

    @Test
    void boundsBytesOfWaitingRequests() {
        Request write = createLargeWrite();

        IntStream.range(0, 10).forEach(_ -> submitCall(write));

        assertThat(refusalCount).isEqualTo(10 - AdmissionController.MIN_WAITING_BYTES / Limits.MAX_BODY_BYTES);
    }

    private Request createLargeWrite() {
        return createLargeWrite(createKey(), Condition.NONE);
    }

    private static Request createLargeWrite(Key key, Condition condition) {
        return new Request.Write(key, new Update.Put(0, new byte[Limits.MAX_BODY_BYTES]), condition);
    }

    private Key createKey() {
        return Key.of("key-" + keyCount++);
    }

    private Call submitCall(Request request) {
        var call = new Call();
        controller.submitRequest(request, call);
        return call;
    }

    private List<Call> runLoad(int turnCount, int arrivalsPerTurn) {
        var calls = new ArrayList<Call>();
        for (int turn = 0; turn < turnCount; turn++) {
            IntStream.range(0, arrivalsPerTurn).forEach(_ -> calls.add(submitCall(new Request.Get(createKey(), true))));
            nowNanos += MILLISECONDS.toNanos(TURN_MILLIS);
            freeSlotCount = REQUESTS_PER_TURN;
            controller.tick();
            scheduler.runTasks();
        }
        return calls;
    }

    @Override
    public void submitRequest(Request request, Consumer<Response> callback) {
        freeSlotCount--;
        startedRequests.add(request);
        ((RequestCallback) callback).onExecutionStarted();
    }

    @Override
    public boolean trySubmitWrite(Key key, SmallWrite write, Consumer<Response> callback) {
        if (isBlocked(key)) {
            return false;
        }
        smallWriteCount++;
        submitRequest(write.toRequest(key), callback);
        return true;
    }

    @Override
    public boolean hasActiveRequests() {
        return false;
    }

    @Override
    public long loadIndexSlots(Key key) {
        return 0;
    }

    @Override
    public boolean hasCapacity() {
        return freeSlotCount > 0;
    }

    @Override
    public boolean isUrgent(Request request) {
        return isReleaseByHolder(request);
    }

    @Override
    public boolean isReleaseByHolder(Request request) {
        return request instanceof Request.Unlock
                || (request instanceof Request.Write write && write.condition().hasLockToken());
    }

    @Override
    public boolean isBlocked(Key key) {
        return key.equals(HOT_KEY);
    }

    @Override
    public boolean prefetchDocument(Request request, Runnable onLoaded) {
        return request.equals(new Request.Get(COLD_KEY, true)) && loads.add(onLoaded);
    }

    @Override
    public void countEvent(StoreCounter counter) {
        refusalCount++;
    }

    @Override
    public int estimateStoredBytes(Key key) {
        return 0;
    }

    @Override
    public void scanBody(Request.Write write, Consumer<Request> onScanned) {
        scans.add(() -> onScanned.accept(write));
    }

    @Override
    public void runAfterCommit(Key key, Runnable action) {
        commitActions.add(action);
    }

    @Override
    public void runAfterDelay(long delayNanos, Runnable action) {
        action.run();
    }

    @Override
    public void runLater(Runnable action) {
        action.run();
    }

    @Override
    public long getMonotonicNanos() {
        return nowNanos;
    }

    /** The body is the key. */
    private void addSmallPut(RequestBatch batch, Key key) {
        batch.getValues().writeRaw(key.getBytes(), 0, key.getBytes().length);
        batch.addSmallWrite(key, new Call()).setPut(Condition.NONE, 0, key.getBytes().length);
    }
}
