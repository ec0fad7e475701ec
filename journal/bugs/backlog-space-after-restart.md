# A drained backlog kept its space after a restart

**Found by** an independent test of the storage.

**Symptom.** A full site was restarted within a minute after its backlog had drained, and refused puts indefinitely.

**Cause.** The compaction that frees the files was a timer in memory, which only a change to the backlog started.

**Fix.** Every start schedules it, a node that becomes full runs it at once, and a failed one is repeated.

**Cost.** One compaction of the backlog's keys a minute after each start.

**Test.** `SalvagingStoreTest.reclaimsBacklogThatDrainedBeforeRestart`.
