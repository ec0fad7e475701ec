package io.twinsite.partition.feed;

import io.twinsite.storage.ShardStorage;

/**
 * One shard's recent changes. A ring evicts in the order of its appends, so a snapshot's old changes have their own.
 *
 * @param applied the changes that the shard's replicas applied from their logs
 * @param imported the changes that came with snapshots
 */
public record ChangeRings(ChangeRing applied, ChangeRing imported) {
    /** Restores two rings of {@code capacityBytes} each from the files of {@code storage}. */
    public static ChangeRings open(ShardStorage storage, int capacityBytes) {
        var rings = new ChangeRings(new ChangeRing(capacityBytes), new ChangeRing(capacityBytes));
        storage.attachRing("changes", rings.applied);
        storage.attachRing("imported", rings.imported);
        return rings;
    }
}
