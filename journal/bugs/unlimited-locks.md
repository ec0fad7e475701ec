# The number of locks was unlimited

**Found by** a review of the shard's memory limits.

**Symptom.** An application that locks many documents and releases none adds about 1 KB of heap for each, for 30 s.

**Cause.** Only the replies that wait in queues were counted.

**Fix.** A shard that leads 200,000 documents with a lock or a queue refuses further locks with a retryable error. Inherited locks and replicated writes are never refused.

**Test.** `LockLimitTest`.
