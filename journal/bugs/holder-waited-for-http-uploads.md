# A lock holder's HTTP write was read behind other keys' uploads

The reproduction of [an earlier bug](holder-waited-for-large-writes.md) failed again on a machine with four runnable threads per CPU.
Beside 120 uploads of 1 MiB, a holder's write of 300 KiB arrived after its 5 s lock had expired, and the stale write won.

One thread reads all HTTP connections of a node, and took up to 1 MiB from each per poll. The holder's request needed one poll for
its headers and more for its body. Timestamps in two failing runs show the time from the send until the leader's shard had the write:

| Stage | First run | Second run |
|---|--:|--:|
| Until the HTTP thread had read the headers | 2.6 s | 2.1 s |
| Until it had read the body | 5.2 s | 2.3 s |
| Forwarding, and the shard's task queue | 0.7 s | 0.1 s |

A warm node reads those uploads in 0.3 to 0.5 s of CPU time. Waiting for a CPU, and the page faults of a heap that was not pre-touched, multiplied that.

**A fix was built and undone.** It paused bodies above 16 KiB once a poll had read 1 MiB, and resumed one per poll. A request with a
`Lock-Token` was never paused, and waited up to 1 s for paused writes to its own key. The reproduction then passed, but an independent
test found two bugs that need no overloaded machine:

- Beside many small reads, 500 uploads took up to 7 s instead of 0.5 s. A paused stale write landed after the holder's, which went through another node.
- One slow upload to the locked key delayed the holder until its lock had expired.

A port cannot reorder requests without hiding the earlier ones from the lock's queue. Two similar waits have had no attempt:

- Forwarded requests share one connection per peer in arrival order, and are retried while it has 64 MiB unsent. With 500 uploads on
  that machine it was full for several seconds.
- A shard reads up to 8 MiB per KV connection and poll. An SDK sends all keys over one connection, so a pause would also delay its holders.

Test of the forwarding wait only: the expected failure `ClusterRpcTest.sendsSmallCallWhileLargeRequestsFillTheConnection`.
