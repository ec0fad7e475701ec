package io.twinsite.server.scan;

import io.twinsite.model.Key;
import io.twinsite.model.KeyPrefix;
import io.twinsite.partition.Partition;
import io.twinsite.partition.api.LostRecord;
import io.twinsite.protocol.scan.ScanKey;
import io.twinsite.server.collection.CollectionManifest;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Collects one page of a scan in a client's format. */
interface PageEncoder {
    /**
     * Reads a short step at the leader, on its shard's thread, and returns the next position. A call that throws is
     * repeated with the same position.
     */
    long readStep(Partition replica, long position);

    /** Keeps the result of the last step, and returns whether the page has room for one at {@code nextPosition}. */
    boolean finishStep(long nextPosition);

    byte[] encodePage(long startSequence, long nextPosition, String nextCursor);

    /** A backup lists the collections instead of their manifest, so that a restore can only add to them. */
    static boolean isSelected(Key key, @Nullable KeyPrefix keyPrefix) {
        return !key.getCollection().equals(CollectionManifest.SYSTEM_COLLECTION) && ScanKey.hasPrefix(key, keyPrefix);
    }

    static Stream<Optional<Key>> selectLostKeys(List<LostRecord> lostRecords, @Nullable KeyPrefix keyPrefix) {
        return lostRecords.stream()
                .map(lost -> Optional.ofNullable(lost.key()))
                .filter(key -> key.isEmpty() || isSelected(key.get(), keyPrefix));
    }
}
