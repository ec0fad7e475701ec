package io.twinsite.recovery.repair;

import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import java.util.Map;

/**
 * The intact metadata that one replica holds at a scan position.
 *
 * @param recoveryEpoch the replica's count of forced recoveries, each of which may reuse log indexes
 * @param appliedIndex the log index as of which the metadata is current; 0 if that is unknown
 * @param expiryMillisByTombstone the expiry times of the expired documents, which are their tombstones' whole content
 */
public record MetadataCopy(
        long recoveryEpoch,
        long appliedIndex,
        Map<Key, DocumentMetadata> metadataByKey,
        Map<Key, Long> expiryMillisByTombstone) {}
