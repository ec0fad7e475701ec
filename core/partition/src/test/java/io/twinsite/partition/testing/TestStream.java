package io.twinsite.partition.testing;

import io.twinsite.model.Content;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.Mutation;
import io.twinsite.model.MutationView;
import io.twinsite.model.Resolution;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.replication.InboundStream;

/** A minimal replicator for one direction, whose metadata read and swap are separate steps. */
public final class TestStream {
    private final TestSite source;
    private final TestSite target;
    private MutationView mutation;
    private InboundStream inbound;
    private DocumentMetadata metadata;

    public TestStream(TestSite source, TestSite target) {
        this.source = source;
        this.target = target;
    }

    /** Delivers and releases everything in both directions. */
    public static void exchangeMutations(TestSite first, TestSite second) {
        new TestStream(first, second).deliverAll();
        new TestStream(second, first).deliverAll();
    }

    /** Returns the CAS that the replicator would read for {@code key}. */
    public static long readCas(TestSite site, Key key) {
        var write = new Mutation(1, Mutation.Kind.PUT, key, Version.NONE, VersionVector.EMPTY, Content.EMPTY, 0);
        return site.getPartition()
                .getInboundStream()
                .readMetadata(MutationView.of(write))
                .toMetadata()
                .cas();
    }

    public void deliverAll() {
        while (readNext()) {
            commitDecision();
        }
        target.runUntilIdle();
        releaseMutations();
    }

    public void releaseMutations() {
        source.getPartition()
                .getOutboundStream()
                .releaseMutations(target.getPartition().getInboundStream().getCommittedCheckpoint());
    }

    /** Reads the next mutation and the target's metadata for it; returns false if there is none. */
    public boolean readNext() {
        inbound = target.getPartition().getInboundStream();
        var mutations = source.getPartition().getOutboundStream().readMutations(inbound.getAcceptedSequence() + 1, 1);
        mutation = mutations.isEmpty() ? null : MutationView.of(mutations.getFirst());
        metadata = mutation == null ? null : inbound.readMetadata(mutation).toMetadata();
        return mutation != null;
    }

    /** Decides from the last read; returns false if the swap fails or no read of this leadership is outstanding. */
    public boolean commitDecision() {
        var decided = mutation;
        mutation = null;
        if (decided == null || inbound != target.getPartition().getInboundStream()) {
            return false;
        }
        if (decided.getKind() != Mutation.Kind.PUT && decided.getKind() != Mutation.Kind.DELETE) {
            inbound.applyMutation(decided.toMutation());
            return true;
        }
        if (metadata.cas() == Condition.LOCK_SENTINEL) {
            inbound.deferMutation(decided.toMutation());
            return true;
        }
        return inbound.compareAndSwap(
                decided,
                metadata.cas(),
                Resolution.resolveWrite(
                        decided.getVersion(), decided.getVector(), metadata.version(), metadata.vector()));
    }
}
