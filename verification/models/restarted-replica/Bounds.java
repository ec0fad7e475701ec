/**
 * The limits of one search.
 *
 * @param nodeCount 3 for fixed membership, or 4 to add a learner that may be promoted before a voter is removed
 * @param maxRestartCount the number of restarts with an intact disk
 * @param maxEmptyDiskCount the number of restarts with an empty disk, or 0 for one restart with an old disk instead
 * @param promotionKind the kind of the log entry that promotes the learner
 */
record Bounds(
        int nodeCount, int maxTerm, int maxLogLength, int maxRestartCount, int maxEmptyDiskCount, int promotionKind) {
    Bounds(int nodeCount, int maxTerm, int maxLogLength, int maxRestartCount, int maxEmptyDiskCount) {
        this(nodeCount, maxTerm, maxLogLength, maxRestartCount, maxEmptyDiskCount, Log.PROMOTE_LEARNER);
    }

    Bounds withPromotionKind(int kind) {
        return new Bounds(nodeCount, maxTerm, maxLogLength, maxRestartCount, maxEmptyDiskCount, kind);
    }
}
