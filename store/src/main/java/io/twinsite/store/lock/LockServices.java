package io.twinsite.store.lock;

import io.twinsite.model.Mutation;
import io.twinsite.store.document.DocumentWriter;
import io.twinsite.store.document.LocalWriter;
import io.twinsite.store.document.PartitionClock;
import io.twinsite.store.proposal.LeaderState;
import io.twinsite.store.proposal.Replies;
import io.twinsite.store.repair.DamageGuard;
import java.util.function.Consumer;

/**
 * The parts of a leader through which locks land the writes that they deferred.
 *
 * @param mutationResolver resolves a replicated write or purge marker against the newest state
 */
public record LockServices(
        LeaderState state,
        Replies replies,
        PartitionClock partitionClock,
        DocumentWriter documents,
        LocalWriter localWriter,
        DamageGuard damageGuard,
        Consumer<Mutation> mutationResolver) {}
