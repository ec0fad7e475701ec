# Forwarded requests and repair replies had no memory bound

**Found by** a review of the memory budgets. No crash was observed.

## Forwarded requests

Each node bounds the HTTP bodies that it forwards, and a shard those that wait, but a leader also holds the encoded request of
every call in progress.

**Not fixed.** A limit on the bytes of running calls was built and reverted. An independent test of the fixes showed that below
cluster version 3, writes queued behind one lock used it up, so the holder's write was refused and its lock expired. At any version
it would make a holder wait for other keys' large writes. A correct limit must know the request, or stop counting it at its admission.
From cluster version 3 the shard's own limits apply once it has taken a request, so only those that wait for a busy shard's thread add
up. Replies add up in the connections' send buffers.

**Test.** `ClusterRpcTest.boundsRunningRequestsOverAllCallers`, which is expected to fail, shows the requests.

## Repair replies

A repaired record stays on the heap until the next flush, and nothing slowed a repair of many large ones.

**Fix.** A search for which no request waits starts only while the engine is not near its limit. The others are bounded only by
each connection's send buffer.

**Test.** `RecordRepairTest.fetchesNoCopyInBackgroundWhileFlushesAreBehind`.
