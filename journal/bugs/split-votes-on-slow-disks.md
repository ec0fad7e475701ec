# Elections on slow disks split their votes

**Found by** `LeadershipTest.electsWhenSyncsOutlastElectionTimeout`, after a change added writes to the log.

**Symptom.** With syncs of 650 ms, 96 groups took over 10 s to replace a leader in 6 of 40 simulated runs.

**Cause.** Pre-votes waited for the syncs of all groups, so the staggered campaigns coincided. A replica also granted a pre-vote
while its own vote was still being synced.

**Fix.** A pre-vote waits only for the end of its replica's first recovery to be durable, and is refused during the sync of a
vote. The 40 runs now take 8.4 s at most, and their median fell from 8.6 to 6.5 s.

**Test.** That test, unchanged.
