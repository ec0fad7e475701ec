# A disk lost during the first boot blocked its partition

**Found by** a run of 6,000 simulator seeds. All three replicas reported `LOG_INCOMPLETE` until a forced recovery.

**Cause.** The replica that starts a group declares its first entry committed, and the others stored that position before
they had the entry. Once that disk was lost, no log could reach the position, and the group no longer counted as empty.

**Fix.** An initial member does not adopt the position of a first boot from a report, and an empty replica does not
campaign. The group therefore starts again. There is no cost.

The change moved the random sync times of `LeadershipTest.electsWhenSyncsOutlastElectionTimeout`, whose election then took
11.9 s: a vote timed out while it was still being synced. Its timeout now starts once it is durable.

**Test.** `LostDisksTest.completesFirstBootIfOnlyCopyOfFirstEntryIsLost`.

## Still open: a loss during the first vote

**Found by** simulator seeds 21000657 and 21002239. The symptom is the same, and every log is empty, so no write is lost.

**Cause.** The fix covers the reports of a bootstrapping replica. Once that replica starts its first vote, it reports as an
initialized one, and the others adopt its position. If its disk is lost before another replica stores the entry, the group is
neither empty nor able to elect. Slow syncs or a cut lengthen that interval.

**Not fixed.** The others would have to ignore a committed position until they hold an entry, and that position is what keeps
emptied replicas from starting a new history. That change needs a check in the model. A forced recovery ends the block. The
simulator's operator forces one only for `MAJORITY_LOST`, so these seeds fail.

**Tests.** `LostDisksTest.completesFirstBootIfOnlyCopyOfFirstEntryIsLostDuringFirstVote`, which is expected to fail, and
`forcesRecoveryIfOnlyCopyOfFirstEntryIsLostDuringFirstVote`.
