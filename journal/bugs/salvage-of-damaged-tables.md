# The salvage of a damaged table omitted intact rows

**Found by** an independent test of [salvage](discarded-replicas.md).

**Symptom.** One damaged row cost a discarded replica's later conflict records or queued writes, and up to 255 earlier ones. A
damaged winner cost its whole record.

**Cause.** The first failed page ended the scan.

**Fix.** `TableSalvage` waits until the store has repaired or located the damage, and reads around each lost key range. A record
whose winner is unreadable is saved without it. The replica's rebuild waits for that search, which needs room for a copy of RocksDB.

**Test.** `TableSalvageTest`.
