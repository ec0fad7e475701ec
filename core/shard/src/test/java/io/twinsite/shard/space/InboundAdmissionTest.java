package io.twinsite.shard.space;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.StreamOffer;
import org.junit.jupiter.api.Test;

class InboundAdmissionTest {
    private static final StreamOffer OFFER = new StreamOffer(0, 0, 1, 0, 0);

    private boolean hasDiskSpace;
    private final InboundAdmission admission = new InboundAdmission(() -> hasDiskSpace);

    @Test
    void refusesHandshakeFromRefusedMutationsUntilSpaceIsFree() {
        assertThat(admission.admitHandshake(OFFER)).isTrue();
        assertThat(admission.admitHandshake(OFFER)).isTrue();

        assertThat(admission.admitMutations()).isFalse();

        assertThat(admission.admitHandshake(OFFER)).isFalse();
        hasDiskSpace = true;
        assertThat(admission.admitHandshake(OFFER)).isTrue();
        assertThat(admission.admitMutations()).isTrue();
    }

    @Test
    void answersNewLeaderAndReplacedStreamWhileFull() {
        admission.admitHandshake(OFFER);
        admission.admitMutations();
        assertThat(admission.admitHandshake(new StreamOffer(0, 0, 2, 0, 0))).isTrue();

        admission.admitMutations();
        assertThat(admission.admitHandshake(new StreamOffer(1, 0, 2, 0, 0))).isTrue();
    }
}
