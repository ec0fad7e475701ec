# A site's power loss extended its locks

**Found by** runs of `bench` with power losses ([verification runs](../verification-runs.md)); the second cause by the simulator.

**Symptom.** Deferred writes landed up to 34 s late. A lock's remaining time also grew from 11 s to 22 s at a leadership transfer.

**Cause.** The partition's clock omits the time for which no replica ran. And a leader logged its first reading after 1 s, so brief leaderships logged none, and a rebuilt replica took an old reading for a new one.

**Fix.** From cluster version 3, each shard asks the other site's nodes for their monotonic clocks once a second. A lock stores the reading of one of them by which it has expired, with 10% for drift. An inherited lock ends once that node reports such a reading. A response repeats its request's time, so a delayed frame can only make that deadline later. A new leader also logs a reading as soon as the last is 1 s old, unless it has restarted since.

**Cost.** Two small frames a second per pair of shards across the link, and about 50 bytes per lock record.

**Still open, and no fix exists,** if the link is down or the other site rebooted too. Take a lock with 29 s left. In one run the power is off for 40 s; in another it is off for 2 s, and the wall clocks step by 38 s. The restarted nodes see the same disks and clocks in both. The first requires an expiry within 10 s, and the second forbids one for 27 s. We keep the lock, because an early expiry refuses the holder's scan. The same happens if only the chosen node is gone, or the link was down for minutes before the grant.

**Tests.** `SiteOutageTest.appliesDeferredWriteIfLockExpiredDuringPowerLoss`, `keepsLockForItsDurationIfAllClocksStepDuringPowerLoss`, `LockExpiryTest.logsReadingsDuringLeadershipsShorterThanTheInterval`. `appliesDeferredWriteIfLockExpiredDuringPowerLossWithoutLink` is expected to fail.

## Reboots without a majority

In simulator seed 47003772, a partition had no majority for 13 s, during which each replica restarted, as did four of the other site's five nodes.
Its lock was extended by those 13 s, like after a power loss. That is not fixed.

`LockDeadline` noticed it only because a lock request sampled a surviving replica, whose clock was running. A change that ignored such samples made the seed pass.
The independent review found it looser than P4, so it was reverted, and the seed still fails.
