# A busy receiver slowed a snapshot to three chunks a second

**Found by** the simulator: seed 11003329 at f0a083dd had a replica that was not rebuilt within 60 s.

**Symptom.** A snapshot of large bodies crawled, although neither the link nor the rate limit was in the way.

**Cause.** The receiver acknowledged each chunk at once, and then dropped the next because its engine had not flushed yet. The
leader repeats a chunk only after an election timeout.

**Fix.** `SnapshotReceiver` withholds the acknowledgement until its host can store another chunk. No message is new.

**Test.** `SnapshotBackpressureTest`: a rebuild took 19 s, and now takes 3 s.
