package io.twinsite.partition.salvage;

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

class WriteOrderTest {
    @Test
    void givesNoSuccessorToWriteThatLostToOtherSite() {
        var writes = List.of(createWrite(10, 0), createWrite(30, 20), createWrite(40, 20));
        var order = new WriteOrder(Site.EAST);
        writes.forEach(order::registerItem);

        assertThat(writes)
                .map(write -> ((SalvagedItem.Write) order.annotateItem(write)).hasSuccessor())
                .containsExactly(false, true, false);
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
