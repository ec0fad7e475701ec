package io.twinsite.protocol.http;

import java.util.List;

/**
 * The damage that one node has found, and its repairs since it started.
 *
 * @param damagedRecordCount the document records under repair, those of lost documents included
 * @param lostRecordCount the damaged records for which no node of either site has supplied a copy
 * @param damagedReplicaCount the replicas that need a snapshot from an intact one
 * @param quarantinedData whether the data directory holds a corrupt engine that a start set aside
 * @param salvagedFileCount the files with writes that a recovery removed from this node
 */
public record NodeIntegrity(
        int damagedRecordCount,
        long repairedRecordCount,
        int lostRecordCount,
        int damagedReplicaCount,
        long repairedReplicaCount,
        boolean quarantinedData,
        int salvagedFileCount,
        List<ScrubStatus> scrubs) {}
