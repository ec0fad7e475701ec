# An unreadable `CURRENT` prevented every start

**Found by** an independent test of the storage.

**Symptom.** With reads of `rocksdb/CURRENT` failing with EIO, the node did not start.

**Cause.** `CurrentFile.repairFile` took only wrong content for damage.

**Fix.** It also rewrites the file after a media error, at no cost.

**Test.** `CurrentFileTest`.
