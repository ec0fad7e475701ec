package io.twinsite.partition;

import io.twinsite.partition.api.PartitionMode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.conflict.ConflictWriter;
import io.twinsite.partition.dictionary.PartitionDictionaries;
import io.twinsite.partition.document.DocumentWriter;
import io.twinsite.partition.document.PartitionClock;
import io.twinsite.partition.lock.DamageCheck;
import io.twinsite.partition.lock.LockManager;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.proposal.Replies;
import io.twinsite.partition.replication.BacklogReader;
import io.twinsite.partition.replication.InboundStream;
import io.twinsite.partition.replication.MergeRules;
import io.twinsite.partition.replication.MutationResolver;
import io.twinsite.partition.replication.OutboundStream;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** The calls through which one leadership reaches the recovery module. */
public interface LeaderHooks {
    /**
     * The parts of a leader that exist before its hooks.
     *
     * @param submitter executes a request that has waited
     */
    record Writers(
            LeaderState state,
            Replies replies,
            DocumentWriter documents,
            PartitionClock clock,
            ConflictWriter conflicts,
            BiConsumer<Request, Consumer<Response>> submitter) {}

    /** Completes the hooks with the parts that depend on them, and continues a merge that is in progress. */
    void start(LockManager locks, PartitionDictionaries dictionaries, InboundStream inbound, OutboundStream outbound);

    PartitionMode getMode();

    /** Delays or refuses {@code request} if the mode requires that, and returns whether it did. */
    boolean interceptRequest(Request request, Consumer<Response> callback);

    DamageCheck getDamageCheck();

    BacklogReader getBacklogReader();

    MergeRules createMergeRules(MutationResolver resolver);

    /** Is called within the entry of an import. */
    void onImport();

    /** Is called within the entry that lowers the hybrid clock to {@code timestamp}. */
    void onClockReturned(long timestamp);

    /** Is called within the entry of a migrated write, before its mutation. */
    void onMigratedWrite();

    void onFollowerRecovered();

    /** Answers the waiting requests at the end of the leadership. */
    void close();
}
