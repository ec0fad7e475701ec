package io.twinsite.model;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResolutionTest {
    private static final Version EAST_WRITE = new Version(10, Site.EAST);

    @ParameterizedTest
    @CsvSource({"10, 9, CONFLICT_WON, LOST", "9, 10, LOST, CONFLICT_WON", "10, 10, LOST, CONFLICT_WON"})
    void selectsSameWinnerOfConcurrentWritesAtBothSites(
            long eastTimestamp, long westTimestamp, Resolution expectedAtWest, Resolution expectedAtEast) {
        var east = new Version(eastTimestamp, Site.EAST);
        var west = new Version(westTimestamp, Site.WEST);

        assertThat(resolveFirstWrites(east, west)).isEqualTo(expectedAtWest);
        assertThat(resolveFirstWrites(west, east)).isEqualTo(expectedAtEast);
    }

    @Test
    void appliesWriteToAbsentDocumentWithoutConflict() {
        assertThat(resolveFirstWrites(EAST_WRITE, Version.NONE)).isEqualTo(Resolution.APPLIED);
    }

    @Test
    void appliesWriteThatSawTargetVersionWithoutConflict() {
        var resolution = Resolution.resolveWrite(
                EAST_WRITE, new VersionVector(10, 9), new Version(9, Site.WEST), new VersionVector(0, 9));

        assertThat(resolution).isEqualTo(Resolution.APPLIED);
    }

    @Test
    void treatsReplayedLoserAsDuplicate() {
        var resolution = Resolution.resolveWrite(
                EAST_WRITE, new VersionVector(10, 0), new Version(11, Site.WEST), new VersionVector(10, 11));

        assertThat(resolution).isEqualTo(Resolution.DUPLICATE);
    }

    private static Resolution resolveFirstWrites(Version incoming, Version target) {
        return Resolution.resolveWrite(
                incoming, VersionVector.EMPTY.withVersion(incoming), target, VersionVector.EMPTY.withVersion(target));
    }
}
