# A restored site won every conflict of a future-dated document

**Found by** an independent test of the [fix for reissued versions](version-reissued-after-replay-or-failover.md), which caused it.
After one restore, a single write at that site beat any number of later, concurrent writes at the other site, in every conflict.
The losers had records.

**Cause.** A merge puts the CAS 5 s ahead of the version, and that lead marked a document as needing the random gap. Nothing
removed the mark, so each write that followed one of the other site added up to 17 ms, and so did the first under each leader.
The other site counted upward by 1. Above a future purge floor, one gap outweighed up to 4.6 hours of arrival time.

**Fix.**

- The first write after the merge takes the CAS as its timestamp. That removes the mark for all later leaders.
- A new leader adds a gap only to documents that are unchanged since the restart, not since its own election.
- Imports no longer count as writes: a gap is at least 1 ms, and a smaller lead of the CAS is ignored.
- Above a future purge floor, a write that its arrival time dates needs no gap once the handshake and the merge have ended.

**Cost.** That one write dates its document about `clock_skew_bound` further ahead. Above a future purge floor, the version of an
unshipped write can recur if its document had over 1,000 writes a second, and so ran ahead of the arrival times.

**What remains.** The write with the gap wins its conflict. That is unavoidable while versions count by 1: it must exceed the
forgotten `v + 1` to `v + n`, for an unknown `n`, and so exceeds the other site's `v + 1` too. If the CAS leads by over 30 s, as after
an import under a wrong clock, or the purge floor is in the future, the write does not take it. The leader then remembers its latest
1,024 such writes, and the next leader adds another gap.

**Tests.** `ReusedIdentifierTest`. On real processes, `verification/reproductions/restored_site_wins_future_conflicts.py` gave the
restored site all five conflicts after the first, across three node crashes, and now none.
