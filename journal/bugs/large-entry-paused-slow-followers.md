# One entry paused both slowed followers

**Found by** simulator seed 46007488, as "a planned handover made a node unready".

**Cause.** The seed has only planned faults, and the overload profile's CPUs, which are 100 times slower than a server's. An inbound range
that spanned many turns became one entry of 265,441 bytes. The model charges 30 ns per byte of a frame, so each follower was busy for
796 ms, and the leader rightly suspected both after 500 ms. No handover was involved. Without the slowdown the charge is 8 ms.
In seed 46014968, 174 KB reached a follower as about 90 fragments. The model runs the turn's flush, and so its heartbeats, only after all of them.

| Option | Verdict |
|---|---|
| Smaller frames between replicas | Adds a copy to every large append, for a pause that only the slowdown causes |
| Scale the election timeout with the slowdown | Every overload test would lose its check for false suspicions |
| `PlannedHandovers` treats such a frame as a failure | Chosen |

The checker accepts an unready node only while a shard of its site is busy with waiting frames of that site whose bytes alone take half the election timeout,
and for one timeout afterwards. Long turns of any other cause, and unknown outcomes, still fail the run.

**Test.** `PlannedHandoversTest`.
