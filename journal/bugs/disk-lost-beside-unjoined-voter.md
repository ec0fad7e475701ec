# One lost disk blocks a partition whose third voter has never joined

**Found by** simulator seeds that start their faults during the first boot.

**Symptom.** The partition reports `MAJORITY_LOST` until a forced recovery, which keeps every write.

**Cause.** Two voters elect a leader and commit while the third is cut off, so the third stays uninitialized. After one of the
two loses its disk, the survivor sees two empty replicas.

**Not fixed.** The third could have joined by reports, committed more entries with the second, and lost its disk too. All three
disks would be the same, and the survivor would lack acknowledged writes. A first election that waits for every voter's pre-vote
would exclude this state. That was not tried: the same cut would then block the partition without any disk loss.

**Test.** `UnjoinedVoterTest`, whose election is expected to fail. The simulator's operator forces this recovery only if it keeps
every replica's entries, and counts it as `known_issue.disk_lost_during_first_boot`.
