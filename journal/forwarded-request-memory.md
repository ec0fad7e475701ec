# Forwarded requests had no memory bound

**Found by** a review of the memory budgets.

**Cause.** Each node bounds the HTTP bodies that it forwards, but a leader held those of all its site's nodes at once.

**Fix.** A node runs calls above 64 KiB only while they total less than an eighth of its heap, or 60 MiB. It refuses another
without effect, and the caller repeats it for up to 10 s. A caller of an earlier release reports the refusal as ambiguous.

**Test.** `ClusterRpcTest.refusesOnlyLargeRequestsWithoutEffectWhileOthersHoldTheMemory`.

## Repair replies

A repaired record stays on the heap until the next flush, and nothing slowed a repair of many large ones. A search for which no
request waits now starts only while the engine is not near its limit. Test: `RecordRepairTest.fetchesNoCopyInBackgroundWhileFlushesAreBehind`.

**Still open.** The searches for which requests wait, and a leader's replies to forwarded reads, are bounded only per connection.
