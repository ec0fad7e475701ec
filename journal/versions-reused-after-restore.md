# A restored site issued versions and CAS values twice

**Found by** a reproduction of the manual's hazards. On documents dated in the future, a write with a forgotten CAS
replaced a newer write, and two writes shared a version and so a verdict.

**Cause.** Ahead of the clock both count upward by 1, so a restored history repeats them.

**Fix.** In a leadership that may have gone backward, the first change of such a document skips a random distance of up to
17 ms, as does a hybrid clock that is ahead. A forgotten value then recurs with a probability of 1 in 17 million.

**Not fixed.** If a restore forgets only imports, a document's CAS returns to its value in the copy. Imports are not
streamed, so both sites' disks equal those of a history in which the site lost power at the time of the copy.

**Test.** `ReusedIdentifierTest`.
