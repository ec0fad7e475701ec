# Damage to the only log with a partition's first entry blocks the partition

**Found by** simulator seed 34046571 at 0134858e, whose faults start during the first boot.

**Symptom.** The replica that started the history reports `DATA_DAMAGED`, and the two others `LOG_INCOMPLETE`, until a forced
recovery. The partition has never accepted a write.

**Cause.** The first replica had applied the bootstrap entry and campaigned, when a sector of its log became unreadable. No other
voter had an entry. It reports how far its log had reached, and the others elect no shorter log.

**Not fixed, and not attempted.** The same three disks result if the first replica commits writes with the second, its log is
damaged, and the second returns with a copy of its disk from before its first entry. A new bootstrap would then lose acknowledged
writes without an alert. Reports cannot separate the two histories, because they do not say whether a process has run since the
bootstrap. That would take a new message and a change of the model-checked [recovery rule](../../core/raft/README.md#the-restarted-replica-rule).
A [disk that is lost beside an unjoined voter](disk-lost-beside-unjoined-voter.md) blocks for the same reason.

**Test.** `DamagedFirstEntryTest`, whose election is expected to fail. The simulator's operator does not force this recovery, so such a
seed fails.
