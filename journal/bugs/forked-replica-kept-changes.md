# A forked replica kept its abandoned changes

**Found by** a review of the [suspected forks](suspected-fork-blocked-group.md), and shown in the simulator.

**Symptom.** After a snapshot had replaced a forked replica, its change feed listed the versions of the abandoned branch. Both branches
had ended with the same replicated write, at the same offset of the change ring.

**Cause.** A snapshot's header refers to the exporter's last change by offset and checksum. That matched the importer's own record, whose
predecessors then replaced the imported changes.

**Fix.** `ChangeFeed` ignores the references of a header that comes with imported changes.

**Test.** `NewerDiskTest.replacesChangeFeedOfSuspectedFork`.
