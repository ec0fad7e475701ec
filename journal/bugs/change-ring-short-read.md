# A short read of the saved changes could corrupt the feed

**Found by** a randomized test of the [ring's file](change-feed-after-restart.md).

**Symptom.** After a short read at one start, the next start lost newer changes, or returned a wrong line.

**Cause.** A read that stops at a bad sector may return fewer bytes instead of an error. That counted as the file's end, so new records reused the offsets of sectors that were still valid, and old records linked into new ones.

**Fix.** A read of less than the file's size counts as a failure, after which the first write empties the file. That truncation is now synced first, so a power loss cannot mix two runs either.

**Test.** `ChangeRingFileTest`, which also covers a damaged, truncated or stale file, a full disk and a changed `shard_count`.
