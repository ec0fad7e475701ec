# An import behind an uncommitted import made its shard wait for the disk

**Found by** simulator seed 21005543. Only latency was affected.

**Cause.** An import loads only the record's head, and skips the content if the index shows that it is small. That test gave up
whenever the newest metadata was uncommitted, so a second import read the cold content on the shard's thread.

**Fix.** The index's size also counts while no uncommitted effect has replaced the content. There is no cost.

**Test.** `ColdReadTest.readsNoContentForImportBehindUncommittedImport`.
