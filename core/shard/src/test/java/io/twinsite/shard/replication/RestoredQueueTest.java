package io.twinsite.shard.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Key;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Update;
import io.twinsite.replicator.api.ReplicatorSettings;
import io.twinsite.testing.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class RestoredQueueTest {
    private static final Key KEY = Key.of("pallet");

    private final PartitionPair pair = new PartitionPair(1, PartitionPair.STORE_SETTINGS, ReplicatorSettings.DEFAULTS);

    /** No disk holds the holder's write or the refusal, so the state equals that after a power loss. */
    @Test
    @ExpectedFailure(messagePattern = "body after the restore")
    void keepsWriteLostThatLostToForgottenHolder() {
        pair.east.writeDocument("pallet", "initial");
        pair.waitUntilConverged();
        pair.setLinkStalled(true);
        var responses = new ArrayList<Response>();
        pair.east.getPartition().submit(new Request.Lock(KEY, 5000), responses::add);
        pair.east.writeDocument("pallet", "stale");
        pair.advanceTime(Duration.ofSeconds(1));
        var backup = pair.east.createBackup();
        var condition = Condition.ofCas(((Response.LockGranted) responses.getFirst()).token());
        pair.east.submitRequest(new Request.Write(KEY, new Update.Delete(), condition));
        pair.advanceTime(Duration.ofSeconds(1));
        assertThat(pair.describeConflicts()).containsExactly("LOCK_HOLDER stale");

        pair.east.outgoingFrames.clear();
        pair.east.restoreBackup(backup);
        pair.waitUntilConverged();

        assertThat(pair.west.readDocuments().get("pallet").body())
                .as("body after the restore")
                .isNotEqualTo("stale");
    }
}
