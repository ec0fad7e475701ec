# Replacing a dead node ignored free space

**Found by** a review of the placement code, and confirmed in the simulator.

**Symptom.** The replicas of a dead node filled the survivors, which then refused all puts. A replica that was assigned to a
full node stayed a learner, although another node had room.

**Cause.** The planner knew only racks and replica counts.

**Fix.** Each node reports its free space and engine size. A move starts only if the receiver keeps 1.25 times its reserve after
all its incoming moves, at the site's mean replica size. It is cancelled if the receiver falls below 1.06 times the reserve.
`add-node` and `remove-node` name the nodes that lack space.

A review of this fix found that a partition far above the mean was sent to the same node after each cancellation. The
coordinator now avoids that pair for 10 minutes.

An independent test showed that this delay also followed a shortage of seconds that another program had caused. Each node now
reports its capacity: the free space plus its engine and log, measured together. A cancellation does not change that sum, so the
move is retried once it rises by an eighth of the reserve, at most three times. Comparing the free space with that at the
move's start would not do, because it only returns to that value.

`add-node` and `remove-node` do not name a node that waits only for such a retry.

**Cost.** A partition keeps two live replicas until some node has room.

**Test.** `PlacementSpaceTest`.
