# Queued HTTP writes made a node refuse the lock holder

An independent test let 400 HTTP writes of 200 KB wait behind one lock. They held the node's HTTP buffers until they landed, so the holder's
write and other keys' requests got 503 until the lock expired, and the stale writes won.

A write above 16 KiB now takes two calls to the leader. The first ends when the write is durably queued. The node then releases the
body, and waits for the result with the second. The calls need cluster version 3.

Test: `DocumentApiIT.queuedWritesLeaveBuffersToLockHolder`.
