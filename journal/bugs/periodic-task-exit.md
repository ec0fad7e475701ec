# An exception ended a background task for good

- **Found by** an independent test of disk faults.
- **Symptom.** After a damaged backlog file, `disk_low` no longer forecast a filling disk.
- **Cause.** The rate sampler caught only a shutdown. The log scrub, the credentials watcher, the version negotiation, the peer redial and the scheduling policy had the same flaw.
- **Fix.** `PeriodicTask` logs a failure and lets the step repeat.
- **Test.** `PeriodicTaskTest`.
