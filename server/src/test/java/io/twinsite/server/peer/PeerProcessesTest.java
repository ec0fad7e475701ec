package io.twinsite.server.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinsite.model.Site;
import io.twinsite.shard.peer.NodeId;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class PeerProcessesTest {
    private static final NodeId PEER = new NodeId(Site.EAST, 1);

    private final PeerProcesses processes = new PeerProcesses();
    private final List<Long> closedProcessIds = new ArrayList<>();

    @Test
    void processAtConfiguredAddressReplacesConnectedOne() {
        admitProcess(1, false);

        admitProcess(2, true);

        assertThat(closedProcessIds).containsExactly(1L);
    }

    @Test
    void refusesReplacedProcessAfterItsSuccessorHasGone() {
        admitProcess(1, true).run();
        admitProcess(2, false).run();

        assertThatThrownBy(() -> admitProcess(1, true)).hasMessageContaining("has since run");
    }

    @Test
    void readmitsProcessOfOtherSiteAtConfiguredAddress() {
        processes.admitConnection(PEER, 1, true, /* isVoter= */ false, () -> {}).run();
        processes.admitConnection(PEER, 2, false, /* isVoter= */ false, () -> closedProcessIds.add(2L));

        processes.admitConnection(PEER, 1, true, /* isVoter= */ false, () -> {});

        assertThat(closedProcessIds).containsExactly(2L);
    }

    private Runnable admitProcess(long processId, boolean isDialed) {
        return processes.admitConnection(
                PEER, processId, isDialed, /* isVoter= */ true, () -> closedProcessIds.add(processId));
    }
}
