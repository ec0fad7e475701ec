# Documents reported as lost beside intact copies

**Found by** independent tests of the storage and of upgrades, and by simulator seed 333307.

**Symptom.** With one damaged node, reads failed with `data_lost` under load or during an upgrade from 0.1.1. In the seed, a conflict record stored its winner's body as unavailable.

**Cause.** A search declared a loss at the end of any round that came 3 s after its first, whatever that round had asked. The damaged record or part could have changed meanwhile, or a replica's answer could be unusable only because one side had not yet applied an entry. A 0.1.1 node, which cannot be asked, counted as silent.

**Fix.** A loss needs three rounds and 3 s without progress, and ends when the damaged part changes. A search for which a request waits no longer queues behind the others. If a replica runs 0.1.1, the shard hands over its leaderships and takes a [snapshot](snapshot-from-old-leader.md) instead.

**Cost.** A real loss can be reported later, and requests get a retryable refusal until then. In a site with 0.1.1 nodes, one damaged record costs a copy of its partition.

**Tests.** `RecordRepairTest`: `reportsNoLossWhileCopyWaitsForLocalReplicaToCatchUp`, `endsLossWhenMetadataIsRestoredAndBodyIsNotYetRequested`, `takesBodyFromOtherSiteWithoutLossBesideSilentReplica` and `rebuildsReplicaWhosePeersSupplyNoRecordCopies`.
