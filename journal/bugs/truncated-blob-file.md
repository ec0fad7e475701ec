# A truncated or missing blob file passed the scrub

**Found by** an independent test of the storage.

**Symptom.** A blob file was truncated on one node after another. No start or scrub noticed, until all copies of 200 conflict records were gone.

**Cause.** The scrub verified only the complete records of a blob file, and took any missing file for an obsolete one.

**Fix.** A blob file needs a valid header, and records that end exactly at a valid footer. A missing file is damage if RocksDB still lists it. Both are found in the scrub's first steps after a start, at no further cost.

**Test.** `SalvagingStoreTest.findsTruncatedOrMissingBlobFileWithoutRead`.
