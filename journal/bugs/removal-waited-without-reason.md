# `cluster remove-node` waited without a reason

- **Found by** a review of the operator's tools.
- **Symptom.** With the link down, the command printed "holds 0 replicas and leads 0" indefinitely for a node with pending salvage files.
- **Cause.** Only the node's log named the salvage files, and nothing named the queued writes for which a removal also waits.
- **Fix.** `GET /v1/cluster/nodes` lists the leaving nodes of both kinds, and the progress line names them.
- **Test.** `PendingSalvageIT`, for the salvage files.
