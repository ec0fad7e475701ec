# An added node passed as ready or as holding its share

- **Found by** an independent test of the operator's procedures.
- **Symptom.** An added node with an emptied disk answered `/ready` while all its replicas were being copied. Beside a dead node, `add-node` exited with 0 and no replica.
- **Cause.** Readiness examined only the replicas that the node had opened. `add-node` waited until no move was planned, and none is while a voter is unreachable.
- **Fix.** Until it is first ready, a node asks the leaders which partitions list it, which costs one status poll. `add-node` exits with 1 and names the unreachable nodes.
- **Test.** `ReadinessTest` and `SafetyChecksIT.addNodeFailsWhileUnreachableNodePreventsItsShare`.
