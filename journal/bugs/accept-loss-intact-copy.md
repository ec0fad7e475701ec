# `accept-loss` deleted intact copies

**Found by** an independent test of the hazards that the manual admitted.

**Symptom.** With a document's metadata damaged at one site, or its body damaged and the link cut, `document accept-loss` deleted the other site's intact document.

**Cause.** `DamageGuard.acceptLoss` tested only the leader's own state.

**Fix.** `LossChecks` first asks each replica and the other site's leader for its own version, and reads that body. An intact copy, a silent node or a backlog that may hold the write refuses the command. The other site's leader denies a copy only once all its replicas have. The delete carries the document's CAS, so it cannot remove a write that lands first. No message is new.

**Cost.** The command is refused while a replica or the link is down. An ordinary put or delete still replaces a lost document.

**Tests.** `RecordRepairTest.refusesToAcceptLoss*` and `acceptsLossOfDocumentWithoutAnyIntactCopy`.
