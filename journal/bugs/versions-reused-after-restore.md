# A restored site issued versions and CAS values twice

**Found by** a reproduction of the manual's hazards. On documents dated in the future, a write with a forgotten CAS
replaced a newer write, and two writes shared a version and so a verdict.

**Cause.** Ahead of the clock both count upward by 1, so a restored history repeats them.

**Fix.** In a leadership that may have gone backward, the first change of such a document skips a random distance of up to
17 ms, as does a hybrid clock that is ahead. A forgotten value then recurs with a probability of 1 in 17 million.

**Forgotten imports.** If a restore forgot only imports, a document's CAS returned to its value in the copy. Imports are not
streamed, so both sites' disks equalled those after a power loss. Raising every CAS at each restart would fail clients' valid
conditions, and a stream entry per import would look like an echo. Instead, the leader continues on a new branch after an
import, at most once a second, and the other site stores the ID without a mutation (`BranchRenewal`). The handshake then finds an
unknown branch, and the merge raises every CAS. This adds two messages and a header flag to cluster version 3, and up to one
log entry per second at each site for a partition with imports.

An import in the last second, or during a link outage that lasts until the restore, leaves no evidence, like an unshipped write.
No fix exists for that. A site that loses power at the instant of the copy leaves the same bytes at both sites as one that
imports and is then restored. In the first history the CAS must stay, because only a write or an import changes it. In the second
it must rise. Evidence would have to reach the other site before the import is acknowledged, and P5 forbids that wait.

**Removed documents.** The simulator also found a falling CAS on a key that a rebuild had removed. That removal now raises
`casFloor`, as a purge does.

**Test.** `ReusedIdentifierTest`.

## One clock reading before and after a restore

Simulator seed 48012976 fails with "a deleted document was revived", although no document was deleted. It restores a site in 30 ms, under a wall clock
that ticks every 250 ms, so a new write got the version of a forgotten one. The merge kept the forgotten write and recorded the new one, and the checker saw
one version twice. A real restore outlasts a tick, so it needs a clock that returns to the exact reading. It is not fixed, and the checker is unchanged.

**Test.** `ReusedIdentifierTest.issuesNoForgottenVersionIfWallClockRepeatsItsReadingAfterRestore`, which is expected to fail.
