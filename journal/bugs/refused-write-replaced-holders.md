# A refused write replaced the holder's

- **Found by** a review of the fix for [long ranges](long-range-stalls-slow-target.md), and shown in the simulator.
- **Symptom.** A write that arrived under a lock got a retryable refusal when the holder wrote. Its repetition, which SDKs send
  automatically, arrived after the release, so it replaced the holder's write without a conflict record.
- **Cause.** While a range spans turns, local writes to its keys wait outside the lock's queue. The holder's write passed and refused them.
- **Fix.** The holder's request waits behind them, so they join the queue and lose to it. The lock does not expire meanwhile. No
  response is later than before, because the partition commits nothing until the range ends.
- **Limit.** More than 128 waiting writes still get a retryable refusal, as at the queue's own limits.
- **Tests.** `SlowTargetTest.logsWritesThatWaitForRangeAsLostToHolder` and `suspendsExpiryOnlyWhileHoldersWriteWaitsForRange`.
