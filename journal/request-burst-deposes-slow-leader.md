# A burst of requests made a slow leader unreachable

**Found by** simulator seed 21002948, with shards 100 times slower than a server's. A handover during a flood of requests and a
rolling restart left a follower without a leader, so it reported itself unready.

**Cause.** Over 1,600 inputs waited at the new leader, and one turn took 339 ms. Raft frames wait in the same queue, so the
leader echoed none of the follower's within the election timeout. The third node had just stopped.

**Not fixed.** Raft frames would have to overtake requests, which changes the order of a shard's inputs. The followers'
timeouts double after such a false suspicion. The burst was not reproduced on real processes.

**Test.** `SlowReceiverTest.keepsLeadershipWhileAcceptingBurstOfRequests`, which is expected to fail.
