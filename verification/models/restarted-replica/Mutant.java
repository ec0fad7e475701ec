/** The rule itself, and plausible shortcuts, each of which must violate an invariant. */
enum Mutant {
    NONE,
    /** Plain Raft: a restarted replica believes its disk. */
    TRUST_DISK,
    /** Reports from a majority, counting the replica itself, suffice. */
    MAJORITY_OF_REPORTS,
    /** A report made before the restart is accepted. */
    NO_BOOT_NONCE,
    /** The replica votes for a log that is shorter than a reported one. */
    NO_LOG_FLOOR,
    /** The replica votes in the term that it recovered into. */
    NO_TERM_FLOOR,
    /** The leader counts a recovering replica toward a quorum. */
    COUNT_RECOVERING_REPLICA,
    /** Catching up with a leader suffices, even if no quorum confirms that leader. */
    ADMIT_WITHOUT_QUORUM,
    /** Learners need not report. */
    SKIP_LEARNERS,
    /** Only the members of the latest membership must report, even if it is uncommitted. */
    SKIP_UNCOMMITTED_REMOVAL,
    /** As in plain Raft, a removed voter may campaign until it knows that its removal is committed. */
    REMOVED_VOTER_CAMPAIGNS,
    /** A tie-breaker is removed in one step. */
    REMOVE_TIE_BREAKER,
    /** Reports end the recovery of a replica with an empty disk. */
    EMPTY_DISK_RECOVERS_BY_REPORTS,
    /** They do so if every reported log is empty, which is taken for a first boot. */
    EMPTY_LOGS_MEAN_FIRST_BOOT,
    /** A restart makes a replica forget that its disk was empty. */
    VOLATILE_EMPTY_FLAG;

    boolean needsEmptyDisks() {
        return this == EMPTY_DISK_RECOVERS_BY_REPORTS
                || this == EMPTY_LOGS_MEAN_FIRST_BOOT
                || this == VOLATILE_EMPTY_FLAG;
    }

    boolean needsMembershipChange() {
        return this == SKIP_LEARNERS || this == SKIP_UNCOMMITTED_REMOVAL || this == REMOVED_VOTER_CAMPAIGNS;
    }
}
