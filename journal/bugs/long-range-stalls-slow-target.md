# One range of omitted bodies deposed a slow leader

**Found by** the simulator, with shards 100 times slower than a server's. A range of 901 entries took 727 ms, so the leader
lost its followers before the commit, and the same range then stalled each successor.

**Cause.** The target resolved a range of up to 4,096 entries in one turn, because it must commit as a whole. That takes
33 ms in the simulator's model of a server.

**Fix.** After 50 ms the range continues in the next turn, even if its session has closed. Until it ends, its partition proposes
nothing, so a failover loses all of it or none. Local writes to keys whose bodies it has omitted wait for its end: one between
such a write and its successor would make the successor lose after its predecessor had counted as applied. Shorter ranges
would have omitted fewer bodies, and would not split those that the backlog has already discarded.

A review of this fix found that a holder's write waited too, so its lock could expire. It now passes, unless writes
wait for its key: see [a refused write replaced the holder's](refused-write-replaced-holders.md).

**Cost.** While a range spans turns, more than 128 waiting writes to its keys get a retryable refusal, and the shard's other
ranges wait.

**Fixed later.** The first test of this bug also had 170 KB of bodies behind the range. At that speed, reading those frames takes
over 500 ms before any of them is resolved, which deposes the leader once or twice, until the followers' timeouts have doubled.
A range of 2,500 writes to a locked document, whose queue entries make one log entry of about 200 KB, also deposed the leader.
Heartbeats between the frames would not help, because they must echo Raft frames that are queued behind them.

**Tests.** `SlowTargetTest`, and `SlowReceiverTest`, which passes since a shard limits the new work of each poll.
