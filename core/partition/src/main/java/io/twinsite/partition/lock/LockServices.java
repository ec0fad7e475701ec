package io.twinsite.partition.lock;

import io.twinsite.model.Mutation;
import io.twinsite.partition.conflict.WinnerStore;
import io.twinsite.partition.document.DocumentWriter;
import io.twinsite.partition.document.LocalWriter;
import io.twinsite.partition.document.PartitionClock;
import io.twinsite.partition.expiry.DocumentExpirer;
import io.twinsite.partition.expiry.ExpiredReads;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.proposal.Replies;
import java.util.function.Consumer;

/**
 * The parts of a leader through which locks apply the writes that they deferred.
 *
 * @param mutationResolver resolves a replicated write or purge marker against the newest state
 */
public record LockServices(
        LeaderState state,
        Replies replies,
        PartitionClock partitionClock,
        DocumentWriter documents,
        LocalWriter localWriter,
        DocumentExpirer expirer,
        ExpiredReads expiredReads,
        DamageCheck damageCheck,
        WinnerStore winners,
        Consumer<Mutation> mutationResolver) {}
