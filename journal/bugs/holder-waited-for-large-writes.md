# A lock holder waited for other keys' large writes

Three independent tests sent a holder's write while other clients uploaded large bodies. It waited in the shard's one queue of paced
writes until its token had expired, and the stale write behind the lock won.

A holder's write or unlock now starts at once, after its key's earlier requests, which thereby join the lock's queue and lose to it.
If more than 64 of those wait, the rest may be refused as overload, which bounds the turn. Other large writes to locked documents
have a queue without pauses. A holder may also use twice the shard's limit on uncommitted data, or three times for a write of up to 64 KiB.

The cost: large writes of holders are not paced, so they can delay small requests.

Tests: `AdmissionControllerTest` and `QueuedWriteOutcomeTest.admitsHoldersWriteWhileOtherRequestsUseAllMemory`.
