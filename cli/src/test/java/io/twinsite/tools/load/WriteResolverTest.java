package io.twinsite.tools.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Content;
import io.twinsite.model.Key;
import io.twinsite.protocol.kv.KvFrame;
import io.twinsite.tools.ToolException;
import io.twinsite.tools.load.ContentWrite.Mode;
import io.twinsite.tools.load.DocumentState.Presence;
import io.twinsite.tools.load.WriteOutcome.Status;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class WriteResolverTest {
    private static final WriteOutcome UNANSWERED = new WriteOutcome(Status.AMBIGUOUS, "connection lost");
    private static final String LOADED = "loaded";

    private final FakeDocument document = new FakeDocument();

    @ParameterizedTest
    @EnumSource(names = {"INSERT", "UPSERT", "REPLACE"})
    void countsUnansweredAttemptThatTookEffectWithoutRepeatingIt(Mode mode) {
        ContentWrite write = prepareWrite(mode);
        document.loseNextResponse(() -> {});

        assertThat(executeWrite(write)).isEqualTo(new WriteOutcome(Status.WRITTEN, "", true));
        assertThat(document.attempts).hasSize(1);
    }

    @ParameterizedTest
    @EnumSource(names = {"INSERT", "UPSERT", "REPLACE"})
    void repeatsLostAttempt(Mode mode) {
        ContentWrite write = prepareWrite(mode);
        document.loseNextRequest(() -> {});

        assertThat(executeWrite(write).status()).isEqualTo(Status.WRITTEN);
        assertThat(document.body).isEqualTo(LOADED);
    }

    @ParameterizedTest
    @EnumSource(names = {"INSERT", "UPSERT", "REPLACE"})
    void revivesNoDocumentThatIsDeletedAfterUnansweredAttempt(Mode mode) {
        ContentWrite write = prepareWrite(mode);
        document.loseNextResponse(() -> document.writeLocally(null));

        assertThat(executeWrite(write).status()).isEqualTo(Status.SUPERSEDED);
        assertThat(document.body).isNull();
    }

    @ParameterizedTest
    @EnumSource(names = {"INSERT", "UPSERT", "REPLACE"})
    void replacesNoWriteThatFollowsUnansweredAttempt(Mode mode) {
        ContentWrite write = prepareWrite(mode);
        document.loseNextResponse(() -> document.writeLocally("scanned"));

        assertThat(executeWrite(write).status()).isEqualTo(Status.SUPERSEDED);
        assertThat(document.body).isEqualTo("scanned");
    }

    @ParameterizedTest
    @EnumSource(names = {"INSERT", "UPSERT", "REPLACE"})
    void countsUnansweredAttemptThatOvertakesItsRepetition(Mode mode) {
        ContentWrite write = prepareWrite(mode);
        document.loseNextRequest(() -> {});
        document.faults.add(attempt -> {
            document.applyAttempt(document.attempts.getFirst());
            return document.applyAttempt(attempt);
        });

        assertThat(executeWrite(write).status()).isEqualTo(Status.WRITTEN);
        assertThat(document.attempts).hasSize(2);
    }

    @Test
    void fencesDelayedAttemptToOverwrite() {
        ContentWrite write = prepareWrite(Mode.UPSERT);
        document.loseNextRequest(() -> {});
        executeWrite(write);
        document.writeLocally("scanned");

        document.applyAttempt(document.attempts.getFirst());

        assertThat(document.body).isEqualTo("scanned");
    }

    @Test
    void repeatsLostInsertOverEarlierTombstone() {
        document.writeLocally(null);
        document.loseNextRequest(() -> {});

        assertThat(executeWrite(prepareWrite(Mode.INSERT)).status()).isEqualTo(Status.WRITTEN);
        assertThat(document.body).isEqualTo(LOADED);
    }

    @Test
    void skipsExistingKeyWithIdenticalContent() {
        document.writeLocally(LOADED);

        assertThat(executeWrite(prepareWrite(Mode.INSERT)).status()).isEqualTo(Status.REJECTED);
        assertThat(document.attempts).isEmpty();
    }

    @Test
    void repeatsLostOverwriteAfterImport() {
        ContentWrite write = prepareWrite(Mode.UPSERT);
        document.loseNextRequest(() -> document.cas++);

        assertThat(executeWrite(write).status()).isEqualTo(Status.WRITTEN);
        assertThat(document.body).isEqualTo(LOADED);
    }

    @Test
    void overwritesDocumentThatChangesAfterEveryRead() {
        ContentWrite write = prepareWrite(Mode.UPSERT);
        document.readListener = () -> document.writeLocally("busy");

        assertThat(executeWrite(write)).isEqualTo(WriteOutcome.WRITTEN);
        assertThat(document.body).isEqualTo(LOADED);
    }

    @Test
    void waitsForUnansweredAttemptInQueueOfLock() {
        ContentWrite write = prepareWrite(Mode.UPSERT);
        document.isLocked = true;
        document.loseNextRequest(() -> {
            document.queuedWriteCount = 1;
            document.readListener = () -> {
                document.queuedWriteCount = 0;
                document.writeLocally(LOADED);
            };
        });

        assertThat(executeWrite(write).status()).isEqualTo(Status.WRITTEN);
        assertThat(document.attempts).containsExactly(write);
    }

    @Test
    void keepsWriteOfLockHolder() {
        ContentWrite write = prepareWrite(Mode.UPSERT);
        document.isLocked = true;
        document.faults.add(_ -> new WriteOutcome(Status.REJECTED, "lost to the holder"));

        assertThat(executeWrite(write).status()).isEqualTo(Status.SUPERSEDED);
        assertThat(document.attempts).containsExactly(write);
    }

    @Test
    void reportsUnknownOutcomeIfSiteStaysUnreadable() {
        document.loseNextRequest(() -> document.isUnreachable = true);

        assertThat(executeWrite(prepareWrite(Mode.INSERT)).status()).isEqualTo(Status.AMBIGUOUS);
        assertThat(executeWrite(prepareWrite(Mode.INSERT))).isEqualTo(new WriteOutcome(Status.FAILED, "no leader"));
    }

    @Test
    void reportsUnknownOutcomeAtTimeout() {
        document.loseNextRequest(() -> {});

        var outcome = WriteResolver.executeWrite(document, prepareWrite(Mode.INSERT), Duration.ZERO);

        assertThat(outcome.join().status()).isEqualTo(Status.AMBIGUOUS);
    }

    /** Returns a write whose condition holds. */
    @Test
    void repeatsLostDeleteAndCountsUnansweredOne() {
        ContentWrite write = prepareWrite(Mode.DELETE);
        document.loseNextRequest(() -> {});
        document.loseNextResponse(() -> {});

        assertThat(executeWrite(write)).isEqualTo(new WriteOutcome(Status.WRITTEN, "", true));
        assertThat(document.body).isNull();
        assertThat(executeWrite(write)).as("of an absent document").isEqualTo(WriteOutcome.WRITTEN);
        assertThat(document.attempts).hasSize(2);
    }

    @Test
    void deletesNoDocumentThatIsCreatedAfterUnansweredDelete() {
        ContentWrite write = prepareWrite(Mode.DELETE);
        document.loseNextResponse(() -> document.writeLocally("scanned"));

        assertThat(executeWrite(write).status()).isEqualTo(Status.SUPERSEDED);
        assertThat(document.body).isEqualTo("scanned");
    }

    @Test
    void deletesDocumentThatChangesBeforeEachAttempt() {
        ContentWrite write = prepareWrite(Mode.DELETE);
        document.readListener = () -> document.cas++;

        assertThat(executeWrite(write).status()).isEqualTo(Status.WRITTEN);
        assertThat(document.body).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void takesBaselineFromCallersRead(boolean isDeletedMeanwhile) {
        document.writeLocally(null);
        var write = new ContentWrite(
                Key.of("key"),
                Content.ofRaw(0, LOADED.getBytes(UTF_8)),
                Mode.INSERT,
                0,
                OptionalLong.of(document.timestamp));
        document.readListener = () -> assertThat(document.attempts).isNotEmpty();
        if (isDeletedMeanwhile) {
            document.loseNextResponse(() -> document.writeLocally(null));
        } else {
            document.loseNextRequest(() -> {});
        }

        assertThat(executeWrite(write).status()).isEqualTo(isDeletedMeanwhile ? Status.SUPERSEDED : Status.WRITTEN);
    }

    private ContentWrite prepareWrite(Mode mode) {
        if (mode != Mode.INSERT) {
            document.writeLocally("old");
        }
        return new ContentWrite(
                Key.of("key"), Content.ofRaw(0, LOADED.getBytes(UTF_8)), mode, mode == Mode.REPLACE ? document.cas : 0);
    }

    private WriteOutcome executeWrite(ContentWrite write) {
        return WriteResolver.executeWrite(document, write, Duration.ofSeconds(30))
                .join();
    }

    /** One document. Each of {@code faults} handles one attempt. */
    private static final class FakeDocument implements ContentStore {
        final Queue<Function<ContentWrite, WriteOutcome>> faults = new ArrayDeque<>();
        final List<ContentWrite> attempts = new ArrayList<>();
        Runnable readListener = () -> {};

        @Nullable
        String body;

        long cas;
        long timestamp;
        long queuedWriteCount;
        boolean isLocked;
        boolean isUnreachable;

        void writeLocally(@Nullable String newBody) {
            body = newBody;
            timestamp = ++cas;
        }

        void loseNextRequest(Runnable laterEvent) {
            faults.add(_ -> {
                laterEvent.run();
                return UNANSWERED;
            });
        }

        void loseNextResponse(Runnable laterEvent) {
            faults.add(attempt -> {
                assertThat(applyAttempt(attempt)).isEqualTo(WriteOutcome.WRITTEN);
                laterEvent.run();
                return UNANSWERED;
            });
        }

        WriteOutcome applyAttempt(ContentWrite attempt) {
            boolean isConditionTrue = switch (attempt.mode()) {
                case INSERT -> body == null;
                case REPLACE -> body != null && cas == attempt.expectedCas();
                case UPSERT -> true;
                case DELETE -> body != null && (attempt.expectedCas() == 0 || cas == attempt.expectedCas());
            };
            if (!isConditionTrue) {
                return new WriteOutcome(Status.REJECTED, "");
            }
            writeLocally(
                    attempt.mode() == ContentWrite.Mode.DELETE
                            ? null
                            : new String(attempt.content().body(), UTF_8));
            return WriteOutcome.WRITTEN;
        }

        @Override
        public CompletableFuture<DocumentState> readState(Key key) {
            if (isUnreachable) {
                return CompletableFuture.failedFuture(new ToolException("no leader"));
            }
            var state = new DocumentState(
                    body == null ? Presence.ABSENT : Presence.LIVE,
                    isLocked ? KvFrame.LOCKED_CAS : cas,
                    timestamp,
                    queuedWriteCount);
            readListener.run();
            return completedFuture(state);
        }

        @Override
        public CompletableFuture<Boolean> hasContent(Key key, Content content) {
            return completedFuture(new String(content.body(), UTF_8).equals(body));
        }

        @Override
        public CompletableFuture<WriteOutcome> sendAttempt(ContentWrite write) {
            attempts.add(write);
            return completedFuture(
                    faults.isEmpty() ? applyAttempt(write) : faults.remove().apply(write));
        }
    }
}
