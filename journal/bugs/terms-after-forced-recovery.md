# A forced recovery hid forks for 17 minutes

An independent test of [fork detection](../forked-groups.md) restarted a site, ran `cluster recover`, restored the site from a
copy and returned one newer disk. 25 of 96 acknowledged writes were lost.

A recovery added 1,024 to the election count, which put it ahead of the wall time. Restarts then skipped no terms, so both
branches had the same ones. The increment now ends at the wall time, and is at least 1. If the survivor missed more
elections than that, the map's `revEpoch` rises.

Test: `RecoveryEpochTest.restartsAfterForcedRecoveryGetDistinctTerms`.

## A clock that was ahead

An election on a node whose clock was ahead had the same effect until that time arrived. A count that is over 16 ahead now
skips to the next value that is congruent to the wall time modulo 65,536, and follows the wall time from there. Two branches
then repeat a term only if their restarts are a multiple of that many seconds apart, give or take their elections.

Random skips were rejected. The count has 30 bits, so skips that suit 1,024 partitions would exhaust it in about 1,000 restarts.

Tests: `RecoveryEpochTest.restartsAfterElectionWithClockAheadGetDistinctTerms`, `ForkedGroupTest.salvagesForkAfterElectionOnWrongClock`.
