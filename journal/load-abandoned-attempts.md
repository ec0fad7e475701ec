# A load succeeded while its abandoned requests could still land

- **Found by** an independent test of backup, export and load.
- **Symptom.** With one node paused for over 90 s, `load --overwrite` exited with 0. When the node resumed, its buffered requests replaced later lines and later writes of other clients.
- **Cause.** `WriteWindow` repeated a write with an unknown outcome, and reported only the second answer. The restore of a lost document ignored the outcome of its first write.
- **Fix.** A retry hides the first attempt only if a CAS fences that attempt. Any other is `RETRIED`: `load` finishes its input and exits with 1, and a restore stops. Making each upsert conditional was rejected, because the write would then no longer lose to a lock holder. The cost is that both commands now fail after a node crash that leaves a write unanswered.
- **Test.** `BulkLoaderTest.reportsUnansweredAttemptInsteadOfSuccessOrSkip`.
