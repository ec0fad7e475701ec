# A large entry delays the handover from a node with a slow network

**Found by** simulator seed 32002269 at 245d5f93, as "a partition has no healthy leader".

**Symptom.** A node with 50 ms of delay still led 3.5 s after the fault began.

**Cause.** A leader drains its log before a transfer, and a large entry commits one fragment per round trip. The seed had documents of
up to 36 KB and fragments of 1 KiB, and the drain was still committing one entry per 50 ms when the check failed. A document of
20 MiB has 41 fragments under the default settings, which take 2 s at that delay.

**Not fixed, and not attempted.** The leader would have to abandon the entry, and the requests that are queued behind it.

**Test.** `SlowNetworkHandoverTest.handsOverInTimeIfLargeEntryStartsJustBeforeTransfer`, which is expected to fail. The seed passes at
0134858e only because its events have changed.
