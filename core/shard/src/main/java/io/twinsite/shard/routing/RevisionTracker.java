package io.twinsite.shard.routing;

import io.twinsite.model.MapRevision;
import io.twinsite.model.Site;
import io.twinsite.shard.peer.NodeId;
import java.util.HashSet;
import java.util.Set;

/**
 * Computes the revision of the local site's cluster map (journal/map-revision.md). Its {@link LeaderDirectory}
 * serializes all changes.
 *
 * <p>The counter is a sum on which the nodes agree without a coordinator, but which can go back. So a new epoch is due
 * whenever a client may hold a higher counter: after a boot, when a term goes back, and when the other site remembers
 * an epoch that this site may have forgotten. An epoch also publishes a change of the map that no election caused.
 */
final class RevisionTracker {
    private static final long MAX_EPOCH_STEP = 1000;

    private final Site localSite;
    private final Set<NodeId> contactedRemoteNodes = new HashSet<>();
    private volatile MapEpochs epochs = MapEpochs.FIRST;
    private volatile MapRevision revision = new MapRevision(MapRevision.FIRST_EPOCH, 0);
    private volatile boolean isEpochDue = true;
    private long lastStartedEpoch = MapRevision.FIRST_EPOCH;

    /** The sum of the election counts and the number of known nodes, from which each epoch's counter starts. */
    private long sum;

    RevisionTracker(Site localSite) {
        this.localSite = localSite;
    }

    MapRevision getRevision() {
        return revision;
    }

    MapEpochs getEpochs() {
        return epochs;
    }

    boolean isEpochDue() {
        return isEpochDue;
    }

    void requestEpoch() {
        isEpochDue = true;
    }

    /** Raises the counter for a change of the map that adds {@code difference}, of any sign, to the sum. */
    void recordChange(long difference) {
        sum += difference;
        isEpochDue |= difference < 1;
        revision = new MapRevision(revision.epoch(), revision.counter() + Math.max(1, difference));
    }

    void receiveEpochs(NodeId sender, MapEpochs senderEpochs) {
        // Later reports are echoes. Answering those would raise the epoch forever while two local nodes are cut apart.
        if (sender.site() != localSite && contactedRemoteNodes.add(sender)) {
            isEpochDue |= senderEpochs.getEpoch(localSite) > lastStartedEpoch;
        }
        mergeEpochs(senderEpochs);
    }

    void mergeEpochs(MapEpochs otherEpochs) {
        epochs = epochs.mergeEpochs(otherEpochs);
        if (epochs.getEpoch(localSite) > revision.epoch()) {
            revision = new MapRevision(epochs.getEpoch(localSite), sum);
        }
    }

    /** The wall time exceeds the epochs that no reachable node remembers. */
    void startEpoch(long wallMicros) {
        // The step varies, so that a node that starts twice from one copy of a disk does not repeat an epoch.
        lastStartedEpoch = Math.max(wallMicros, revision.epoch() + 1 + Math.floorMod(wallMicros, MAX_EPOCH_STEP));
        isEpochDue = false;
        mergeEpochs(epochs.withEpoch(localSite, lastStartedEpoch));
    }
}
