# A write to a locked document waited behind other keys' large writes

**Found by** a review of `LargeWriteRouter`.

**Symptom.** If a request for the key was already waiting when the lock was granted, later writes waited behind it, and so for the pauses between other keys' large writes.

**Cause.** A key's requests stay in one queue, to keep their order.

**Fix.** A request for a locked document first starts the key's waiting requests, as a release does.

**Test.** `LargeWriteQueueTest.startsWriteToLockedKeyWhoseEarlierWriteWaitsBehindOtherKeys`.
