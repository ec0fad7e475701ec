package io.twinsite.tools.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.protocol.http.MemberState;
import io.twinsite.protocol.http.SitePlacement;
import io.twinsite.protocol.http.SitePlacement.NodePlacement;
import java.util.List;
import org.junit.jupiter.api.Test;

class PlacementsTest {
    private static final SitePlacement SITE = new SitePlacement(
            "east",
            16,
            0,
            0,
            List.of(
                    new NodePlacement("east-1", "rack-1", MemberState.DRAINED, true, 16, 0),
                    new NodePlacement("east-2", "rack-2", MemberState.ACTIVE, false, 16, 0),
                    new NodePlacement("east-3", "rack-3", MemberState.DRAINED, true, 16, 16),
                    new NodePlacement("east-4", "rack-4", MemberState.REMOVED, false, 0, 0)),
            List.of(),
            List.of("east-2"),
            List.of(),
            List.of());

    @Test
    void namesNodesThatCannotTakeOverFromDrainedNode() {
        assertThat(Placements.describeDrainWait(SITE, "east-3"))
                .endsWith("Cannot take over: east-1 (drained), east-2 (unreachable).");
    }

    @Test
    void omitsSalvageFilesOfNodeThatStays() {
        assertThat(Placements.describeWaitReasons(SITE)).isEmpty();
    }
}
