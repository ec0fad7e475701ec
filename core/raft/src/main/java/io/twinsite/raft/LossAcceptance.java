package io.twinsite.raft;

/** Makes a damaged state usable without the records that it lacks. Each step is repeated until it returns true. */
public interface LossAcceptance {
    /** Ends with a state machine that can apply the entries after {@link StateMachine#getAppliedIndex}. */
    boolean tryResumeState();

    /** Follows the last entry of the log, and ends with a consistent and durable state. */
    boolean tryReconcileState();
}
