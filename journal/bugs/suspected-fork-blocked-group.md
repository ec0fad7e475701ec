# A replica that only suspected a fork blocked its group

**Found by** an independent test of recovery, before the release.

**Symptom.** A replica missed 64 network outages and needed a snapshot. With the third node stopped, no partition committed
until that node returned. With the third disk emptied, none ever did.

**Cause.** The replica treated a leader whose listed [term skips](../forked-groups.md#a-fork-before-all-listed-skips) did not reach
back to it as one of another branch. It refused that leader until the leader had committed in its term, which needed the replica.
The rule for [entries beyond the stored commit index](newer-disk-in-random-runs.md) had the same mistake.

**Fix.** Neither rule proves that a committed entry is contradicted. The replica is salvaged at once, keeps its data and its
part in the quorum, and then follows the leader. Only a contradiction of a committed or applied entry makes it refuse.

**Test.** The three `ForkedGroupTest.commitsWithReplicaThat…` tests.
