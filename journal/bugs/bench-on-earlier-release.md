# The benchmark did not start on an earlier release

- **Found by** the upgrade test, before the release.
- **Symptom.** The load ended at once with HTTP 400 on a cluster of 0.2.0.
- **Cause.** Its importers now ask for the feed's end, which that release cannot name.
- **Fix.** They then start at the beginning, which only adds imports.
- **Test.** `bin/test-upgrade`, which CI does not run.
