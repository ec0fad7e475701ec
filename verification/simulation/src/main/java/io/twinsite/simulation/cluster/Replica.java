package io.twinsite.simulation.cluster;

import io.twinsite.model.ConflictRecord;
import io.twinsite.model.Document;
import io.twinsite.model.Mutation;
import io.twinsite.partition.Partition;
import io.twinsite.partition.api.ConflictFilter;
import io.twinsite.partition.api.ConflictPage;
import io.twinsite.partition.api.PartitionQueries;
import io.twinsite.partition.compression.BodyDecoder;
import io.twinsite.partition.state.Table;
import io.twinsite.raft.GroupStatus;
import io.twinsite.shard.Shard;
import io.twinsite.storage.DamagedDocumentException;
import io.twinsite.storage.DamagedPartitionException;
import io.twinsite.storage.ScanOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A running process's copy of one partition, for checkers and faults to inspect. */
public record Replica(GroupId group, SimulatedNode node, NodeProcess process, Partition partition) {
    public Shard getShard() {
        return process.getShard(group.partition());
    }

    public PartitionQueries getQueries() {
        return partition.getQueries();
    }

    public GroupStatus getRaftStatus() {
        return Objects.requireNonNull(getShard().getRaft().getStatus(group.partition()));
    }

    public Branch getBranch() {
        return Branch.of(group, getRaftStatus());
    }

    /** A discarded state stays in the engine until its replica's new history or epoch is durable, and a forked one until the replica is rebuilt. */
    public boolean hasDiscardedState() {
        return partition.getAppliedIndex() > getRaftStatus().appliedIndex()
                || (node.hadForkedDisks() && getRaftStatus().isRecovering());
    }

    /** Returns the retained outbound mutations from {@code fromSequence}, with raw bodies. */
    public List<Mutation> readMutations(long fromSequence) {
        var context = getShard().getStoreContext();
        var storage = context.getStorage().getPartition(group.partition());
        var decoder = new BodyDecoder(
                context.getDictionaries(), context.getCompressor(), storage.getTable(Table.DICTIONARIES.getId()));
        return storage.getMutationLog().readMutations(fromSequence, Integer.MAX_VALUE).stream()
                .map(mutation -> mutation.withContent(decoder.decodeContent(mutation.content())))
                .toList();
    }

    public List<Document> listDocuments() {
        var documents = new ArrayList<Document>();
        long position = ScanOrder.START;
        while (position != ScanOrder.END) {
            var page = getQueries().scanDocuments(position, Integer.MAX_VALUE);
            if (!page.lostRecords().isEmpty()) {
                throw new DamagedDocumentException(
                        "a document is lost: " + page.lostRecords(),
                        group.partition(),
                        page.lostRecords().getFirst().position());
            }
            documents.addAll(page.documents());
            position = page.nextPosition();
        }
        return documents;
    }

    /** Reads every document, which also starts the repair of the first damaged one. */
    public boolean hasIntactDocuments() {
        try {
            listDocuments();
            return true;
        } catch (DamagedDocumentException | DamagedPartitionException _) {
            return false;
        }
    }

    public boolean isIntact() {
        return !node.getDisks().engine().store().hasDamagedValue() && hasIntactDocuments();
    }

    public List<ConflictRecord> listConflicts() {
        return Stream.iterate(
                        listConflictsAfter(null),
                        Objects::nonNull,
                        page -> page.nextCursor() == null ? null : listConflictsAfter(page.nextCursor()))
                .flatMap(page -> page.items().stream().map(ConflictPage.Item::conflict))
                .toList();
    }

    private ConflictPage listConflictsAfter(byte @Nullable [] cursor) {
        return getQueries().listConflicts(ConflictFilter.ALL, cursor, Integer.MAX_VALUE);
    }

    @Override
    public String toString() {
        return node.getId() + "/" + group.partition();
    }
}
