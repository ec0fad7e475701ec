# A damage test waited for a log that RocksDB had replaced

- **Found by** a CI run on an overloaded machine, once.
- **Symptom.** The test of a damaged RocksDB log timed out in its setup, waiting for a log of 480 KiB.
- **Cause,** inferred. It shared a cluster with tests that write 100 MiB each and have RocksDB's files copied, so a new log could start just after its records.
- **Fix.** It has a new cluster, whose log holds only those records. Its steps and assertions are unchanged.
- **Test.** `RocksLogDamageIT`.
