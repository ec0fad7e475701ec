# A removed node took its salvaged writes with it

- **Found by** an independent reading of the operator's tools, and then shown on real processes.
- **Symptom.** `remove-node` completed while the node held salvage files that waited for the link. Their writes never returned.
- **Cause.** The coordinator counted only replicas, and a removed node exits.
- **Fix.** It asks a connected node for pending files before it completes the removal. Only the coordinator's log says why it waits.
- **Test.** `PendingSalvageIT`.
