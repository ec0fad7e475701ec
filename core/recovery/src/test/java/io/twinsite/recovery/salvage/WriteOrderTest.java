package io.twinsite.recovery.salvage;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Content;
import io.twinsite.model.Key;
import io.twinsite.model.Mutation;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import io.twinsite.partition.api.Lineage;
import io.twinsite.partition.api.SalvagedItem;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WriteOrderTest {
    @Test
    void givesNoSuccessorToWriteThatLostToOtherSite() {
        var writes = List.of(createWrite(10, 0), createWrite(30, 20), createWrite(40, 20));
        var order = new WriteOrder(Site.EAST, 0);
        writes.forEach(order::registerItem);

        assertThat(writes)
                .map(write -> ((SalvagedItem.Write) order.annotateItem(write)).hasSuccessor())
                .containsExactly(false, true, false);
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "10, 1", "30, 2", "35, 0", "50, 0"})
    void marksWritesUpToReturnedOneAsShipped(long returnedTimestamp, long expectedShippedCount) {
        var writes = List.of(createWrite(10, 0), createWrite(30, 0), createWrite(40, 0));
        var order = new WriteOrder(Site.EAST, returnedTimestamp);
        writes.forEach(order::registerItem);

        assertThat(writes.stream()
                        .map(write ->
                                SalvagedItem.decode(order.annotateItem(write).encode()))
                        .filter(write -> ((SalvagedItem.Write) write).isShipped())
                        .count())
                .isEqualTo(expectedShippedCount);
    }

    private static SalvagedItem createWrite(long timestamp, long remoteTimestamp) {
        var version = new Version(timestamp, Site.EAST);
        var vector = VersionVector.EMPTY
                .withVersion(new Version(remoteTimestamp, Site.WEST))
                .withVersion(version);
        var mutation = new Mutation(timestamp, Mutation.Kind.PUT, Key.of("a"), version, vector, Content.EMPTY, 0);
        return new SalvagedItem.Write(mutation, 0, false, false, Lineage.EMPTY);
    }
}
