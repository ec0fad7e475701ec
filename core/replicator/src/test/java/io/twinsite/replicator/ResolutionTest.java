package io.twinsite.replicator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.twinsite.model.Content;
import io.twinsite.model.Key;
import io.twinsite.model.MalformedDataException;
import io.twinsite.model.Mutation;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ResolutionTest {
    private static final Key KEY = Key.of("pallet-7");

    private final SimulatedSites sites = new SimulatedSites(1, 1);
    private final SlowStore target = sites.west.getStore(KEY);
    private final Content remoteContent = sites.createEncodedContent(8);
    private final Content localContent = sites.createEncodedContent(9);

    @Test
    void keepsLocalWriteAppliedBetweenReadAndSwap() {
        Mutation remoteWrite = sites.east.writeDocument(KEY, remoteContent);
        target.afterMetadataRead = key -> {
            target.afterMetadataRead = _ -> {};
            target.writeDocument(key, localContent);
        };

        sites.drainAndVerify();

        assertThat(sites.west.readContent(KEY)).isEqualTo(localContent);
        assertThat(target.losers.values()).extracting(Mutation::version).containsExactly(remoteWrite.version());
        assertThat(sites.west.getStatus().inbound().failedSwapCount()).isEqualTo(1);
    }

    @Test
    void defersWriteAfterSecondFailedSwap() {
        sites.east.writeDocument(KEY, remoteContent);
        target.afterMetadataRead = key -> target.writeDocument(key, localContent);

        sites.drainAndVerify();

        assertThat(sites.west.getStatus().inbound().metadataReadCount()).isEqualTo(2);
        assertThat(sites.west.getStatus().inbound().deferredCount()).isEqualTo(1);
    }

    @Test
    void defersWriteToLockedDocumentWithoutRetryingOrDelayingOtherKeys() {
        target.lockedKeys.add(KEY);
        sites.east.writeDocument(KEY, remoteContent);
        sites.east.writeDocument(Key.of("pallet-8"), remoteContent);

        sites.advanceTime(Duration.ofSeconds(30));

        assertThat(target.documents).containsOnlyKeys(Key.of("pallet-8"));
        assertThat(sites.west.getStatus().inbound().metadataReadCount()).isEqualTo(2);
        assertThat(sites.east.getStatus().outbound().sentCount()).isEqualTo(2);

        target.lockedKeys.clear();
        sites.drainAndVerify();

        assertThat(sites.west.readContent(KEY)).isEqualTo(remoteContent);
    }

    @Test
    void keepsMutationsUntilTargetCommitsAndResolvesRewoundOnesOnce() {
        sites.advanceTime(Duration.ofSeconds(1));
        target.commitsStalled = true;
        sites.writeRandomKeys(sites.east, 100, 10, 50);
        sites.advanceTime(Duration.ofSeconds(5));

        sites.east.replicators.getFirst().rewindPartition(0);
        sites.advanceTime(Duration.ofSeconds(1));
        target.commitsStalled = false;
        sites.drainAndVerify();

        assertThat(sites.west.getStatus().inbound().duplicateCount()).isEqualTo(100);
    }

    @Test
    void treatsUndecodableTargetStateAsFatal() {
        sites.east.writeDocument(KEY, remoteContent);
        target.afterMetadataRead = _ -> {
            throw new MalformedDataException("input is truncated");
        };

        assertThatIllegalStateException()
                .isThrownBy(sites::drainAndVerify)
                .withCauseInstanceOf(MalformedDataException.class);
    }
}
