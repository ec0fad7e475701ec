package io.twinsite.raft;

/** The result of one call of {@link MultiRaft#advanceMembership}. */
public enum MembershipProgress {
    /** The target membership is committed. */
    COMPLETE,
    /** A step is under way; call again later. */
    IN_PROGRESS,
    /** This replica does not lead the group; call the leader. */
    NOT_LEADER
}
