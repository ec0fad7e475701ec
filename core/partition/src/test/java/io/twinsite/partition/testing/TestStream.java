package io.twinsite.partition.testing;

import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Mutation;
import io.twinsite.model.MutationView;
import io.twinsite.model.Resolution;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.replication.InboundStream;

/** A minimal replicator for one direction, whose metadata read and swap are separate steps. */
public final class TestStream {
    private final TestSite source;
    private final TestSite target;
    private Mutation mutation;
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
        mutation = mutations.isEmpty() ? null : mutations.getFirst();
        metadata = mutation == null ? null : inbound.readMetadata(mutation.key());
        return mutation != null;
    }

    /** Decides from the last read; returns false if the swap fails or no read of this leadership is outstanding. */
    public boolean commitDecision() {
        var decided = mutation;
        mutation = null;
        if (decided == null || inbound != target.getPartition().getInboundStream()) {
            return false;
        }
        if (decided.kind() != Mutation.Kind.PUT && decided.kind() != Mutation.Kind.DELETE) {
            inbound.applyMutation(decided);
            return true;
        }
        if (metadata.cas() == Condition.LOCK_SENTINEL) {
            inbound.deferMutation(decided);
            return true;
        }
        return inbound.compareAndSwap(
                MutationView.of(decided),
                metadata.cas(),
                Resolution.resolveWrite(decided.version(), decided.vector(), metadata.version(), metadata.vector()));
    }
}
