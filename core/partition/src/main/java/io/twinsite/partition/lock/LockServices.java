package io.twinsite.partition.lock;

import io.twinsite.partition.conflict.WinnerStore;
import io.twinsite.partition.document.DocumentWriter;
import io.twinsite.partition.document.LocalWriter;
import io.twinsite.partition.document.PartitionClock;
import io.twinsite.partition.expiry.DocumentExpirer;
import io.twinsite.partition.expiry.ExpiredReads;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.proposal.Replies;

/**
 * The parts of a leader through which locks apply the writes that they deferred.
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
        QueuedMutationResolver mutationResolver) {}
