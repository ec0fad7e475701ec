# A restored site refused reads without an alert

**Found by** an independent test of recovery.

**Symptom.** While the other site had a running node but no leader, a restored site refused every read. Only the other site had an alert.

**Cause.** The status knew of merges and of empty partitions. This refusal precedes the merge.

**Fix.** A leader reports the refusal, which raises `partition_waiting`.

**Test.** `AlertRulesTest.reportsRestoredPartitionThatAwaitsLeaderOfOtherSite`, `StaleReadTest.servesAfterRestoreIfLinkFailsBesideLeaderlessSite`.
