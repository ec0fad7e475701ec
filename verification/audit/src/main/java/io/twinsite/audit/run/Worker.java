package io.twinsite.audit.run;

import io.twinsite.audit.history.Request;
import io.twinsite.audit.history.Request.Condition;
import io.twinsite.audit.history.Request.Kind;
import io.twinsite.audit.history.Response;
import io.twinsite.audit.history.Response.Outcome;
import io.twinsite.audit.history.Site;
import io.twinsite.audit.history.Version;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** One application thread. Both sites' workers share hot and warm keys; each unique key belongs to one worker. */
record Worker(Recorder recorder, Site site, SplittableRandom random, AtomicLong lastValueId) {
    private static final int HOT_KEY_COUNT = 24;
    private static final int LOCKABLE_KEY_COUNT = 48;
    private static final int WARM_KEY_COUNT = 1000;
    private static final int MAX_LOCK_SECONDS = 4;
    private static final int MAX_THINK_MILLIS = 150;

    /** Runs one randomly selected transaction. */
    void runStep() {
        Tasks.sleepMillis(random.nextInt(MAX_THINK_MILLIS));
        String key = selectKey();
        switch (random.nextInt(20)) {
            case 0, 1, 2 -> sendRequest(createRequest(Kind.GET, key));
            case 3, 4, 5, 6 -> sendRequest(createRequest(Kind.INSPECT, key));
            case 7 -> sendRequest(createRequest(random.nextBoolean() ? Kind.DELETE : Kind.IMPORT, key));
            case 8 -> sendRequest(createRequest(Kind.PUT, key).withCondition(Condition.ABSENT, 0));
            case 9, 10, 11 -> updateConditionally(key);
            case 12 -> useLock("lockable-" + random.nextInt(LOCKABLE_KEY_COUNT));
            case 13 -> writeUniqueKey();
            case 14 -> writeAndRequestVerdict(key);
            default -> sendRequest(createRequest(Kind.PUT, key));
        }
    }

    private String selectKey() {
        return switch (random.nextInt(5)) {
            case 0 -> "lockable-" + random.nextInt(LOCKABLE_KEY_COUNT);
            case 1, 2 -> "hot-" + random.nextInt(HOT_KEY_COUNT);
            default -> "warm-" + random.nextInt(WARM_KEY_COUNT);
        };
    }

    private Kind selectKind(Kind... kinds) {
        return kinds[random.nextInt(kinds.length)];
    }

    private void updateConditionally(String key) {
        Response read = sendRequest(createRequest(Kind.GET, key));
        if (read.outcome() == Outcome.OK && read.cas() != Response.LOCK_SENTINEL) {
            sendRequest(createRequest(selectKind(Kind.PUT, Kind.PUT, Kind.IMPORT, Kind.IMPORT, Kind.DELETE), key)
                    .withCondition(Condition.CAS, read.cas()));
        }
    }

    /** Usually releases the lock early, and sometimes at about the time of its expiry. */
    private void useLock(String key) {
        int seconds = 1 + random.nextInt(MAX_LOCK_SECONDS);
        Response lock = sendRequest(new Request(Kind.LOCK, site, key, seconds));
        if (lock.outcome() == Outcome.OK) {
            long durationMillis = TimeUnit.SECONDS.toMillis(seconds);
            Tasks.sleepMillis(
                    random.nextInt(5) == 0
                            ? durationMillis + random.nextInt(-MAX_THINK_MILLIS, MAX_THINK_MILLIS)
                            : random.nextLong(durationMillis / 4));
            sendRequest(
                    createRequest(selectKind(Kind.PUT, Kind.PUT, Kind.PUT, Kind.UNLOCK, Kind.IMPORT, Kind.DELETE), key)
                            .withCondition(Condition.TOKEN, lock.cas()));
        }
    }

    /** No later write can hide the loss of a write to a unique key, or of the write queued behind its abandoned lock. */
    private void writeUniqueKey() {
        String key = "unique-" + lastValueId.incrementAndGet();
        sendRequest(createRequest(Kind.PUT, key));
        switch (random.nextInt(4)) {
            case 0 -> sendRequest(createRequest(Kind.DELETE, key));
            case 1 -> {
                sendRequest(new Request(Kind.LOCK, site, key, MAX_LOCK_SECONDS));
                recorder.sendOverHttp(createRequest(Kind.PUT, key).withCondition(Condition.ASYNC, 0));
            }
            default -> {}
        }
    }

    private void writeAndRequestVerdict(String key) {
        Version version = recorder.sendOverHttp(createRequest(Kind.PUT, key).withCondition(Condition.ASYNC, 0))
                .version();
        if (version != null
                && recorder.sendOverHttp(new Request(Kind.VERDICT, site, key, version.timestamp()))
                                .outcome()
                        == Outcome.APPLIED) {
            sendRequest(new Request(Kind.INSPECT, site.getPeer(), key, 0));
        }
    }

    private Request createRequest(Kind kind, String key) {
        return new Request(kind, site, key, lastValueId.incrementAndGet());
    }

    private Response sendRequest(Request request) {
        return random.nextBoolean() ? recorder.sendOverHttp(request) : recorder.sendThroughSdk(request);
    }
}
