# A disk lost during the first boot blocked its partition

**Found by** a run of 6,000 simulator seeds. All three replicas reported `LOG_INCOMPLETE` until a forced recovery.

**Cause.** The replica that starts a group declares its first entry committed, and the others stored that position before
they had the entry. Once that disk was lost, no log could reach the position, and the group no longer counted as empty.

**Fix.** An initial member does not adopt the position of a first boot from a report, and an empty replica does not
campaign. The group therefore starts again. There is no cost.

The change moved the random sync times of `LeadershipTest.electsWhenSyncsOutlastElectionTimeout`, whose election then took
11.9 s: a vote timed out while it was still being synced. Its timeout now starts once it is durable.

**Test.** `LostDisksTest.completesFirstBootIfOnlyCopyOfFirstEntryIsLost`.

## A loss during the first vote

**Found by** simulator seeds 21000657 and 21002239. The symptom is the same, and every log is empty, so no write is lost.

**Cause.** The first fix covered the reports of a bootstrapping replica. Once that replica starts its first vote, it reports as an
initialized one, and the others adopt its position. If its disk is lost before another replica stores the entry, the group is
neither empty nor able to elect. Slow syncs or a cut lengthen that interval.

**Fix.** An initial member adopts the position of a history's first entry from no report. That entry holds only the initial
membership, so the member is left as if its disk had been emptied after the report, which a group already has to survive.

**Test.** `LostDisksTest.completesFirstBootIfOnlyCopyOfFirstEntryIsLostDuringFirstVote`.
