# A load counted its own documents as existing

- **Found by** an independent test of backup, export and load.
- **Symptom.** After a node crash, a load into an empty cluster reported up to 1,280 skipped keys.
- **Cause.** The retry of an insert that had landed was rejected, and counted as a skip.
- **Fix.** The load reads a key before its first attempt, so it knows whether the key existed ([abandoned attempts](load-abandoned-attempts.md)).
- **Tests.** `WriteResolverTest`, `LoadFailoverIT`.
