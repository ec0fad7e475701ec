# A removed node took its salvaged writes with it

- **Found by** an independent reading of the operator's tools, and then shown on real processes.
- **Symptom.** `remove-node` completed while the node held salvage files that waited for the link. Their writes never returned.
- **Cause.** The coordinator counted only replicas, and a removed node exits.
- **Fix.** It asks the node for pending files before it completes the removal.
- **Two gaps,** found by independent tests of that fix. A restart of the leaving node completed the removal, and before cluster version 3 nobody asked. Now every node of the site asks, at every version, and a node that had files gets 5 minutes to reconnect. A dead node must stay removable, so a removal can still complete without it. If it returns with files, it makes itself `leaving` again instead of exiting.
- **A third gap.** A node that was removed while down had not salvaged anything yet, and exited on its return. From cluster version 3 it also rejoins while it holds a replica, so that the leaders decide on its salvage.
- **A fourth gap.** A node that stopped just before `remove-node` had never been asked. A node with files now tells its site every second.
- **Limit.** The other nodes keep that in memory, for 5 minutes. After that, or after their restart, the removal of the stopped node succeeds, and only its return reinserts the files.
- **Test.** `PendingSalvageIT`, `RemovedNodeSalvageIT`.
