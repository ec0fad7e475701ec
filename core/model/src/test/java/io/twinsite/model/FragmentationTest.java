package io.twinsite.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FragmentationTest {
    private final FragmentSplitter splitter = new FragmentSplitter(4);
    private final FragmentAssembler assembler = new FragmentAssembler();

    @ParameterizedTest
    @CsvSource({"0,0", "3,3", "4,4", "5,4 1", "8,4 4", "9,4 4 1"})
    void splitsAndJoinsConsecutivePayloads(int payloadBytes, String expectedLengths) {
        for (int seed = 0; seed < 2; seed++) {
            byte[] payload = new byte[payloadBytes];
            new Random(seed).nextBytes(payload);
            var lengths = new ArrayList<String>();

            splitter.startPayload(payloadBytes);
            do {
                assertThat(splitter.isFirstFragment()).isEqualTo(!assembler.hasFragments());
                lengths.add(Integer.toString(splitter.getLength()));
                assembler.addFragment(payload, splitter.getOffset(), splitter.getLength());
                assertThat(splitter.isLastFragment()).isEqualTo(assembler.getSizeBytes() == payloadBytes);
            } while (splitter.selectNextFragment());

            assertThat(String.join(" ", lengths)).isEqualTo(expectedLengths);
            assertThat(splitter.getOffset()).isZero();
            assertThat(assembler.takePayload()).isEqualTo(payload);
        }
    }

    @Test
    void discardsIncompletePayloadOnClear() {
        assembler.addFragment(new byte[] {1, 2}, 0, 2);

        assembler.clear();
        assembler.addFragment(new byte[] {3, 4, 5}, 1, 1);

        assertThat(assembler.takePayload()).containsExactly(4);
    }

    @Test
    void rejectsFragmentSizeOfZero() {
        assertThatThrownBy(() -> new FragmentSplitter(0)).hasMessageContaining("maxFragmentBytes=0");
    }
}
