# A forced recovery hid forks for 17 minutes

An independent test of [fork detection](forked-groups.md) restarted a site, ran `cluster recover`, restored the site from a
copy and returned one newer disk. 25 of 96 acknowledged writes were lost.

A recovery added 1,024 to the election count, which put it ahead of the wall time. Restarts then skipped no terms, so both
branches had the same ones. The increment now ends at the wall time, and is at least 1. If the survivor missed more
elections than that, the map's `revEpoch` rises.

Test: `RecoveryEpochTest.restartsAfterForcedRecoveryGetDistinctTerms`.

## Still open

An election on a node whose clock is ahead has the same effect until that time arrives.
`RecoveryEpochTest.restartsAfterElectionWithClockAheadGetDistinctTerms` is expected to fail.
