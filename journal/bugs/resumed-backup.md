# A resumed backup kept none of the present state

- **Found by** an independent test of suspected bugs.
- **Symptom.** After an interrupted `backup create`, the next one exited with 0 and held none of 1,999 newer writes. The documented restore then replaced them.
- **Cause.** A resumed backup reused each finished partition unchanged.
- **Fix.** A finished partition is now the base of one more increment, and `backup list` shows the finish time. A resumed backup therefore scans every partition again, though it stores only their changes.
- **Test.** `BackupTest.resumedBackupHoldsWritesThatPrecedeItsLastCommand`.
