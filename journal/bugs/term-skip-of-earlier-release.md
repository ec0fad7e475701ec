# An uncommitted log tail from 0.2.0 was taken for a fork

**Found by** a review of the [fork detection](newer-disk-in-random-runs.md#entries-beyond-the-stored-commit-index), and shown in the Raft simulator.

**Symptom.** A leader of 0.2.0 stopped with uncommitted entries, and its successor was elected after a failed campaign. The node returned
upgraded, and had cluster version 3 before the first append replaced those entries. It was salvaged without a fork. That loses nothing,
but an unacknowledged write can land, an applied one can get a record, and purged records return.

**Cause.** A skip to an even term states that the previous term had no later entry. Earlier releases skip terms without that meaning.

**Fix.** The statement counts only from election 65,536 of a group. The first election after a restart reaches that on any clock, and
earlier releases count single elections.

**Still open.** During a rolling upgrade, a node of 0.2.0 can skip terms after an upgraded leader has raised the count. Its entry is then
identical to that of a restored group, beside which the same tail holds acknowledged writes. Ignoring it would lose those, so
the replica is salvaged.

**Tests.** `ForkedGroupTest.salvagesNoUncommittedEntriesBeforeTermSkipOfEarlierRelease`. The variant `…DuringUpgrade` is expected to fail.
