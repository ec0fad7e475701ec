# A burst of requests made a slow leader unreachable

**Found by** simulator seed 21002948, with shards 100 times slower than a server's. A handover during a flood of requests and a
rolling restart left a follower without a leader, so it reported itself unready.

**Cause.** Over 1,600 inputs waited at the new leader, and one turn took 339 ms. Raft frames wait in the same queue, so the
leader echoed none of the follower's within the election timeout. The third node had just stopped.

**Not fixed at first.** Raft frames would have to overtake requests, which changes the order of a shard's inputs. The followers'
timeouts double after such a false suspicion. The burst was not reproduced on real processes.

**Later seeds.** Both fail at 245d5f93, and were diagnosed with a patched simulator.

| Seed | Failure | Cause | Control |
|---|---|---|---|
| 31038248 | A new leader is unready | The third node has stopped. The old leader reads the new one's first frame after 465 ms, behind 2,000 inputs, and its reply waits behind 1,000 more | Passes if Raft frames, syncs and flushes overtake requests |
| 31034068 | A queued write misses its deadline | The lock expires on time, but that entry waits behind others in 1 KiB fragments, one per round trip. Retries during handovers keep 2,000 inputs queued, so a round trip takes 600 ms | Passes with a server's fragments of 511 KiB. With overtaking it meets the deadline, and later a node is unready while replicas read snapshot chunks for 800 ms each |

**Test.** `SlowReceiverTest.keepsLeadershipWhileAcceptingBurstOfRequests`, which passes since a shard limits the new work of each poll.
