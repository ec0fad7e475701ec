# `RecoveryRecords` missed the writes between a forced recovery and a wipe

**Found by** simulator seed 34013793 at 0134858e, as "a write replaced a forgotten document without a conflict record".

**Cause.** The checker was wrong. It stopped reading a site's change feeds after a forced recovery. East then received west's version,
replaced it, and was wiped while that write was in transit. The checker had seen neither version at east, and took the write for
one from after the wipe.

**Fix.** It reads the feeds after every kind of disaster. Its rule for a write from after the latest wipe or restore is unchanged.

**Test.** `RecoveryRecordsTest` has that sequence, which failed before, and a write after the wipe, which the checker must reject.
