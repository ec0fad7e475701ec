# A handover after a restart extended a lock by the whole wait for a quorum

**Found by** simulator seed 31011295. Two queued writes were due to land 22 s after their lock's end, of which 11 s were downtime.

**Cause.** A leader that had recovered the last reading of the lock clock from its own log waited 1 s before it logged another.
Within that second it handed over to a rebuilt replica, which dated the old reading to its arrival. The 11 s for which the first
node had been running were lost.

**Fix.** Such a leader logs its lower bound at once, and keeps the previous leader's offset and boot ID in the header. Every
replica takes the higher of that bound and its own, so a host that has not rebooted keeps its exact clock.

**Cost.** One entry per restart of a partition with locks. No format changes.

**Test.** `LockExpiryTest.countsStartupAfterImmediateHandoverToRebuiltReplica`.
