package io.twinsite.recovery.resync;

import io.twinsite.model.Key;
import io.twinsite.model.Mutation;
import io.twinsite.model.MutationRanges;
import io.twinsite.partition.state.AppliedState;
import io.twinsite.partition.state.HeaderField;
import io.twinsite.storage.MutationLog;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Keeps the sequences of a backlog consecutive after the loss of mutations, with entries that the other site ignores. */
public final class BacklogReconciler {
    private static final int PAGE_BYTES = 256 << 10;

    private final AppliedState state;
    private final MutationLog log;
    private final Map<Key, List<Long>> sequencesWithoutSuccessor = new LinkedHashMap<>();
    private long nextFilledSequence;
    private long nextCheckedSequence;

    public BacklogReconciler(AppliedState state) {
        this.state = state;
        this.log = state.getStorage().getMutationLog();
    }

    /** Takes one step, and returns true once no sequence is missing. */
    public boolean tryFillGaps() {
        nextFilledSequence = state.getStorage()
                .getRangeRepair()
                .fillBacklogGaps(Math.max(nextFilledSequence, log.getFirstSequence()), this::createPlaceholder);
        return nextFilledSequence > log.getLastSequence();
    }

    /** Takes one step, and returns true once every write without a body has the successor with which it must travel. */
    public boolean tryRemoveWritesWithoutSuccessor() {
        List<Mutation> page = log.readMutations(nextCheckedSequence, PAGE_BYTES);
        for (Mutation mutation : page) {
            nextCheckedSequence = mutation.sequence() + 1;
            if (mutation.kind().isBodyOmitted()) {
                sequencesWithoutSuccessor
                        .computeIfAbsent(mutation.key(), _ -> new ArrayList<>())
                        .add(mutation.sequence());
            } else if (mutation.kind().isWrite()) {
                List<Long> sequences = sequencesWithoutSuccessor.remove(mutation.key());
                if (sequences != null) {
                    removeWrites(sequences, mutation.sequence() - MutationRanges.MAX_ENTRY_COUNT);
                }
            }
        }
        if (page.isEmpty()) {
            sequencesWithoutSuccessor.values().forEach(sequences -> removeWrites(sequences, Long.MAX_VALUE));
        }
        return page.isEmpty();
    }

    private void removeWrites(List<Long> sequences, long maxSequence) {
        sequences.stream()
                .filter(sequence -> sequence <= maxSequence)
                .map(this::createPlaceholder)
                .forEach(log::replaceMutation);
    }

    private Mutation createPlaceholder(long sequence) {
        return MergeControl.createIgnoredEntry(
                sequence, TimeUnit.NANOSECONDS.toMillis(state.getHeader().getValue(HeaderField.ELAPSED_CLOCK)));
    }
}
