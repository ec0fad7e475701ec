# Interrupted starts used up a full node's reserve

**Found by** an independent test of the storage.

**Symptom.** A node on a full disk was killed during five starts, and could not start again.

**Cause.** Each start preallocates a WAL segment, and only a node that has run for a while retires one.

**Fix.** A start truncates each recovered segment that is less than half used, since nothing is appended to it again. Such a file is later deleted instead of recycled.

**Cost.** One more segment is written with zeros after a restart.

**Test.** `WriteAheadLogTest.startsRepeatedlyWithoutRetiringSegmentsOnNearlyFullDisk`.
