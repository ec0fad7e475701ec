# A forced recovery filled a survivor's disk with its conflict log

**Found by** an independent test of the operator's tools.

**Symptom.** After `cluster recover`, a survivor with 100 MiB above its reserve and 250 MiB of conflict records ran full. The site's
merge needed that node, and the reinsertion that frees its files needed the merge.

**Cause.** Every replica but the recovery's source copied its whole conflict log, although the source usually holds all of it.

**Fix.** Until its first election, an undamaged source announces where its log ended. A replica whose entries are all in that log
saves no conflict records, and
now [keeps its data](second-survivor-discarded-conflicts.md). A replica that returns later, or has other entries, still copies them.

**Test.** `SalvageReinsertionTest.savesNoConflictRecordsOfReplicaThatSurvivorContains`.
