package io.twinsite.testing;

import static io.twinsite.testing.ExpectedFailureExtension.requireFailure;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExpectedFailureTest {
    @Test
    @ExpectedFailure(messagePattern = "lost_count=\\d+")
    void acceptsMatchingCause() {
        throw new IllegalStateException("wrapper", new AssertionError("lost_count=3"));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    @ExpectedFailure(messagePattern = "lost_count=\\d+")
    void appliesToParameterizedTests(int lostCount) {
        fail("lost_count=" + lostCount);
    }

    @Test
    void rejectsPassingTest() {
        assertThatThrownBy(() -> requireFailure("lost", () -> {})).hasMessageContaining("the test passed");
    }

    @Test
    void rejectsOtherFailure() {
        assertThatThrownBy(() -> requireFailure("lost", () -> fail("timeout"))).hasMessageContaining("another reason");
    }
}
