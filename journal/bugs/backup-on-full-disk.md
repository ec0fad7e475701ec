# A backup onto a full disk disabled the default restore

- **Found by** an independent test of backup, export and load.
- **Symptom.** `backup restore` reported a damaged backup although the last finished one was intact.
- **Cause.** The failed `create` left a subdirectory without a manifest.
- **Fix.** A subdirectory without any file of a backup is no backup, and its number is reused. One that lost only its manifest is still damaged.
- **Test.** `BackupTest.ignoresSubdirectoryWhoseFirstManifestWasNotWritten`.
