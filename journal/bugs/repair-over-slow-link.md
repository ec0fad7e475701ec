# A repair from the other site flooded the link

**Found by** an independent test of repairs, with a 10 MiB body damaged on all replicas of a site and a link of 20 Mbit/s.

**Symptom.** Reads failed with `data_lost` beside three intact copies, and replication then stalled for 76 s.

**Cause.** A search waited 300 ms for a reply of any size. Every round requested the body again, the other site sent it each time, and its silence meanwhile counted towards a loss.

**Fix.** A round sends the other site a numbered probe, and requests the body only when the probe's reply shows that no earlier copy is in transit. A node's silence is no evidence of a loss while a body from it is outstanding, until its connection closes or 5 minutes pass. A shard has four bodies outstanding at most, besides those for which requests wait. The probe is an ordinary content request, which 0.2.0 answers too.

**Cost.** One more round trip per body from the other site. If the link fails during a transfer, the loss is reported only after the connection's timeout. Each damaged replica may still fetch its own copy.

**Tests.** `RecordRepairTest`: `reportsNoLossWhileBodyCrossesSlowLink`, `replicatesWithoutDelayAfterRepairOverSlowLink` and `requestsBodyAgainAfterLinkDropsReply`.
