# Commands succeeded without their output

- **Found by** an independent test of backup, export and load.
- **Symptom.** `backup list --json >/dev/full` exited with 0.
- **Cause.** `System.out` swallows write errors.
- **Fix.** The entry point checks the stream before it exits with 0.
- **Test.** `UsageIT.reportsInvalidBytesAndFailedOutput`.
