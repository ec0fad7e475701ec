package io.twinsite.tools.load;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Key;
import io.twinsite.tools.load.WriteOutcome.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WriteFencesTest {
    private static final Key KEY = Key.of("pallet-7");
    private static final WriteOutcome UNANSWERED = new WriteOutcome(Status.AMBIGUOUS, "");

    private final List<Long> revokedFences = new ArrayList<>();
    private final List<CompletableFuture<Long>> renewals = new ArrayList<>();
    private final WriteFences fences = new WriteFences(1, (_, revokedFence) -> {
        revokedFences.add(revokedFence);
        renewals.add(new CompletableFuture<>());
        return renewals.getLast();
    });

    @BeforeEach
    void fetchFirstFence() {
        fences.getFence(KEY).complete(11L);
    }

    @Test
    void revokesFenceOnceForAllUnansweredAttempts() {
        var response = new CompletableFuture<WriteOutcome>();
        var outcomes = List.of(fences.sendAttempt(KEY, _ -> response), fences.sendAttempt(KEY, _ -> response));

        response.complete(UNANSWERED);

        assertThat(outcomes).allSatisfy(outcome -> assertThat(outcome).isCompletedWithValue(UNANSWERED));
        assertThat(revokedFences).containsExactly(WriteFences.NO_FENCE, 11L);
        assertThat(fences.getFence(KEY)).isNotDone();
    }

    @Test
    void repeatsRevocationThatFailed() {
        var _ = fences.sendAttempt(KEY, _ -> completedFuture(UNANSWERED));

        renewals.getLast().completeExceptionally(new IllegalStateException("no leader"));

        assertThat(fences.getFence(KEY)).isNotDone();
        assertThat(revokedFences).containsExactly(WriteFences.NO_FENCE, 11L, 11L);
    }

    @Test
    void repeatsRefusedAttemptWithCurrentFence() {
        var outcome = fences.sendAttempt(
                KEY,
                fence -> completedFuture(fence == 12 ? WriteOutcome.WRITTEN : new WriteOutcome(Status.FENCED, "")));

        renewals.getLast().complete(12L);

        assertThat(outcome).isCompletedWithValue(WriteOutcome.WRITTEN);
    }
}
