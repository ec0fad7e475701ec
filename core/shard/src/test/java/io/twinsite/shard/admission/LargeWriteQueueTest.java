package io.twinsite.shard.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Key;
import io.twinsite.model.Limits;
import io.twinsite.partition.api.BodyEdit;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Update;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class LargeWriteQueueTest implements LargeWriteRouter.Host {
    private static final byte[] LARGE_BODY = new byte[Limits.MAX_BODY_BYTES];
    private static final long COMMIT_NANOS = 1_000;
    private static final int SHARD_COUNT = 2;

    private final LargeWriteQueue queue = new LargeWriteQueue(this, SHARD_COUNT);
    private final List<Request> startedRequests = new ArrayList<>();
    private final List<Response> responses = new ArrayList<>();
    private final List<Long> pausesNanos = new ArrayList<>();
    private final ArrayDeque<Runnable> commitActions = new ArrayDeque<>();
    private final ArrayDeque<Runnable> scans = new ArrayDeque<>();
    private final List<Key> lockedKeys = new ArrayList<>();
    private final ArrayDeque<Runnable> roomPolls = new ArrayDeque<>();
    private long nowNanos;
    private boolean hasEngineRoom = true;

    @Test
    void startsLargeWritesOneAtATimeWithoutDelayingOtherKeys() {
        Request first = submitWrite("first", LARGE_BODY);
        Request second = submitWrite("second", LARGE_BODY);
        Request sameKey = submitWrite("second", new byte[1]);
        Request third = submitWrite("third", LARGE_BODY);
        Request otherKey = submitWrite("other", new byte[1]);
        assertThat(startedRequests).containsExactly(first, otherKey);

        commitOldestWrite();
        assertThat(startedRequests).containsExactly(first, otherKey, second, sameKey);

        commitOldestWrite();
        assertThat(startedRequests).endsWith(third);
    }

    @Test
    void leavesLastRoomOfEngineToSmallWrites() {
        hasEngineRoom = false;
        Request medium = submitWrite("medium", new byte[LargeWriteQueue.MAX_SMALL_BODY_BYTES + 1]);
        Request sameKey = submitWrite("medium", new byte[1]);
        Request small = submitWrite("small", new byte[LargeWriteQueue.MAX_SMALL_BODY_BYTES]);
        roomPolls.remove().run();
        assertThat(startedRequests).containsExactly(small);

        hasEngineRoom = true;
        roomPolls.remove().run();

        assertThat(startedRequests).containsExactly(small, medium, sameKey);
        assertThat(roomPolls).isEmpty();
    }

    @Test
    void refusesWaitingWritesOnceEngineHasHadNoRoomUntilTimeout() {
        hasEngineRoom = false;
        submitWrite("medium", new byte[LargeWriteQueue.MAX_SMALL_BODY_BYTES + 1]);
        nowNanos += LargeWriteQueue.ROOM_TIMEOUT_NANOS - 1;
        roomPolls.remove().run();
        assertThat(responses).isEmpty();

        nowNanos++;
        roomPolls.remove().run();

        assertThat(startedRequests).isEmpty();
        assertThat(responses)
                .extracting(response -> ((Response.Failure) response).code())
                .containsExactly(ErrorCode.OVERLOADED);
    }

    @Test
    void pausesOnlyWhileSmallRequestsArrive() {
        submitWrite("first", LARGE_BODY);
        submitWrite("second", LARGE_BODY);
        submitWrite("other", new byte[1]);

        commitOldestWrite();
        commitOldestWrite();

        assertThat(pausesNanos).containsExactly(LargeWriteQueue.PAUSE_PER_COMMIT_TIME * COMMIT_NANOS * SHARD_COUNT, 0L);
    }

    @Test
    void refusesWritesBeyondTheWaitingLimitUntilOneStarts() {
        int acceptedCount = 1 + LargeWriteQueue.MAX_WAITING_BYTES / LARGE_BODY.length;
        for (int index = 0; index <= acceptedCount; index++) {
            submitWrite("key-" + index, LARGE_BODY);
        }

        commitOldestWrite();
        submitWrite("accepted", LARGE_BODY);

        assertThat(responses)
                .extracting(response -> ((Response.Failure) response).code())
                .containsExactly(ErrorCode.OVERLOADED);
    }

    @Test
    void scansAndPacesSmallPatchesOfLargeDocumentInKeyOrder() {
        Request first = submitPatch("large");
        Request sameKey = submitWrite("large", new byte[1]);
        Request second = submitPatch("large");
        Request otherKey = submitPatch("small");
        assertThat(startedRequests).containsExactly(otherKey);

        scans.remove().run();
        assertThat(startedRequests).containsExactly(otherKey, first, sameKey);
        assertThat(scans).isEmpty();

        commitOldestWrite();
        scans.remove().run();
        assertThat(startedRequests).containsExactly(otherKey, first, sameKey, second);
    }

    @Test
    void startsWriteToLockedKeyWhoseEarlierWriteWaitsBehindOtherKeys() {
        var router = new LargeWriteRouter(this, SHARD_COUNT);
        var otherKey = new Request.Write(Key.of("other"), new Update.Put(0, LARGE_BODY), Condition.NONE);
        var earlier = new Request.Write(Key.of("locked"), new Update.Put(0, LARGE_BODY), Condition.NONE);
        var later = new Request.Write(Key.of("locked"), new Update.Delete(), Condition.NONE);
        List.of(otherKey, otherKey, earlier).forEach(write -> router.submitRequest(write, responses::add));
        lockedKeys.add(later.key());

        router.submitRequest(later, responses::add);

        assertThat(startedRequests).containsExactly(otherKey, earlier, later);
    }

    private Request submitPatch(String key) {
        var edits = List.of(new BodyEdit(BodyEdit.Operation.REMOVE, "dock", new byte[0], false));
        var request = new Request.Write(Key.of(key), new Update.Patch(List.of(), edits), Condition.EXISTS);
        queue.submitRequest(request, responses::add);
        return request;
    }

    private Request submitWrite(String key, byte[] body) {
        var request = new Request.Write(Key.of(key), new Update.Put(0, body), Condition.NONE);
        queue.submitRequest(request, responses::add);
        return request;
    }

    private void commitOldestWrite() {
        nowNanos += COMMIT_NANOS;
        commitActions.removeFirst().run();
    }

    @Override
    public void submitRequest(Request request, Consumer<Response> callback) {
        startedRequests.add(request);
    }

    @Override
    public boolean isReleaseByHolder(Request request) {
        return false;
    }

    @Override
    public boolean isBlocked(Key key) {
        return lockedKeys.contains(key);
    }

    @Override
    public int estimateStoredBytes(Key key) {
        return key.equals(Key.of("large")) ? LARGE_BODY.length : 0;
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
        if (!hasEngineRoom) {
            roomPolls.add(action);
            return;
        }
        pausesNanos.add(delayNanos);
        action.run();
    }

    @Override
    public boolean hasEngineRoom() {
        return hasEngineRoom;
    }

    @Override
    public long getMonotonicNanos() {
        return nowNanos;
    }
}
