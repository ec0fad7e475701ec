package io.twinsite.shard.repair;

import io.twinsite.model.Key;
import io.twinsite.shard.peer.NodeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The record repairs of one shard.
 *
 * @param damagedRecordCount the records whose repair is not yet durable, including those of lost documents
 * @param repairedRecordCount the records that copies have replaced since the process started
 * @param lostDocuments the first of the lost documents
 */
public record RepairStatus(
        int damagedRecordCount, long repairedRecordCount, int lostDocumentCount, List<LostDocument> lostDocuments) {
    /**
     * A damaged document for which no replica of either site has supplied an identical copy.
     *
     * @param key null if the key is damaged too, and neither a replica nor a request has named it
     * @param silentNodes the nodes that did not answer, and may hold a copy
     */
    public record LostDocument(
            int partition, long position, @Nullable Key key, List<NodeId> silentNodes) {}
}
