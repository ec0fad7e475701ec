package io.twinsite.server.verify;

import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.protocol.http.VectorJson;
import io.twinsite.protocol.http.VerifyReport;
import io.twinsite.protocol.http.VersionJson;
import io.twinsite.server.verify.ReplicaAccess.KeySample;
import io.twinsite.shard.peer.NodeId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;

/** What each replica held for one key at about the same time. */
record KeyObservation(Key key, SortedMap<NodeId, KeySample> samplesByNode) {
    boolean isUnanimous() {
        return new HashSet<>(listStates()).size() == 1;
    }

    /** Returns whether every replica has applied each write to the key that any replica held at {@code earlier}. */
    boolean hasCaughtUpWith(KeyObservation earlier) {
        return samplesByNode.entrySet().stream().allMatch(entry -> {
            Site site = entry.getKey().site();
            KeySample sample = entry.getValue();
            return !sample.hasQueuedWrites()
                    && sample.lastSequence() >= earlier.getStreamEnd(site)
                    && sample.checkpoint() >= earlier.getStreamEnd(site.getPeer());
        });
    }

    boolean hasSameStates(KeyObservation other) {
        return listStates().equals(other.listStates());
    }

    /**
     * Returns whether writes made since {@code earlier} explain the disagreement: every replica has resolved all
     * earlier writes, and replicas that have resolved the same writes are identical.
     */
    boolean differsOnlyByWritesSince(KeyObservation earlier) {
        List<KeyDigest> states = listPresentStates();
        return states.size() == samplesByNode.size()
                && states.stream()
                        .allMatch(state -> earlier.listPresentStates().stream()
                                .allMatch(earlierState -> state.vector().east()
                                                >= earlierState.vector().east()
                                        && state.vector().west()
                                                >= earlierState.vector().west()))
                && states.stream().distinct().count()
                        == states.stream().map(KeyDigest::vector).distinct().count();
    }

    VerifyReport.Difference toDifference(int partition) {
        var views = new ArrayList<VerifyReport.ReplicaView>();
        samplesByNode.forEach((node, sample) -> {
            KeyDigest state = sample.state();
            views.add(
                    state == null
                            ? new VerifyReport.ReplicaView(node.toString(), null, null, false, null)
                            : new VerifyReport.ReplicaView(
                                    node.toString(),
                                    VersionJson.fromVersion(state.version()),
                                    VectorJson.fromVector(state.vector()),
                                    state.deleted(),
                                    HexFormat.of().toHexDigits(state.digest())));
        });
        return new VerifyReport.Difference(
                key.getCollection().formatUnlessDefault(), key.decodeText(), partition, views);
    }

    // Samples are not simultaneous, so a target's checkpoint may be beyond the sequence sampled at the source.
    private long getStreamEnd(Site source) {
        return samplesByNode.entrySet().stream()
                .mapToLong(entry -> entry.getKey().site() == source
                        ? entry.getValue().lastSequence()
                        : entry.getValue().checkpoint())
                .max()
                .orElse(0);
    }

    private List<Optional<KeyDigest>> listStates() {
        return samplesByNode.values().stream()
                .map(sample -> Optional.ofNullable(sample.state()))
                .toList();
    }

    private List<KeyDigest> listPresentStates() {
        return listStates().stream().flatMap(Optional::stream).toList();
    }
}
