# A removed node took its salvaged writes with it

- **Found by** an independent reading of the operator's tools, and then shown on real processes.
- **Symptom.** `remove-node` completed while the node held salvage files that waited for the link. Their writes never returned.
- **Cause.** The coordinator counted only replicas, and a removed node exits.
- **Fix.** It asks the node for pending files before it completes the removal.
- **Two gaps,** found by independent tests of that fix. A restart of the leaving node completed the removal, and before cluster version 3 nobody asked. Now every node of the site asks, at every version. If a removed node returns with files, it makes itself `leaving` again instead of exiting.
- **A third gap.** A node that was removed while down had not salvaged anything yet, and exited on its return. It also rejoins while it holds a replica, so that the leaders decide on its salvage.
- **A fourth gap.** A node that stopped just before `remove-node` had never been asked. A node with files now tells its site every second.
- **A fifth gap,** shown on real processes. The other nodes kept that in memory, for 5 minutes. After that, or after their restart, the removal succeeded silently. They now store it in `salvage-holders.json`, and the coordinator asks all of them. A dead node must stay removable, so the operator can confirm the loss. A node that never reported is removed without confirmation, and the command says that its disk is unchecked.
- **Cost.** The removal of a dead node with known files needs `--yes` or `accept_loss`. `GET /v1/cluster/nodes` makes one more call to each node. Earlier releases ignore the file and the call.
- **Test.** `PendingSalvageIT`, `RemovedNodeSalvageIT`, `reproductions/removal_of_node_with_salvage.py`.
