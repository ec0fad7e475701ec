package io.twinsite.raft;

/** What a former leader knows about an entry that it proposed. */
public enum ProposalOutcome {
    /** No commit has decided the entry yet. Another replica may hold and commit it, even if the local log does not. */
    PENDING,
    COMMITTED,
    /** The entry can never commit. */
    DISCARDED,
    /** A snapshot, a forced recovery or another history has replaced the evidence. */
    UNKNOWN
}
