# A node continued after a failed parity sync

**Found by** an independent test that injected I/O errors.

**Symptom.** A failed sync or write of a parity file left one warning in the log, and the node kept acknowledging writes.

**Cause.** `ProtectedFile` logged every I/O error, even that of its sync of RocksDB's own file.

**Fix.** A failed sync, or a write that fails other than for space, stops the node, also when the scrub meets it.

**Cost.** A failing disk stops its node sooner.

**Tests.** `SalvagingStoreTest.failsCommitWhoseParityCannotBeSynced` and `failsAfterScrubCannotSyncParity`.
