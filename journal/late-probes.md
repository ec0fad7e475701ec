# `bench` reported late writes that had landed in time

**Found by** overloaded runs of `bench` ([scheduler](scheduler.md), [lock deadline](lock-deadline.md)).

**Symptom.** 22 to 1,456 violations of P4 per run, of up to 54 s.

**Cause.** The probes were late. A temporary patch logged the commit of every deferred write, from its lock's release or nominal expiry. The cluster had 2 x 3 nodes with one shard each on three shared cores, 2,000 locked keys and locks of 10 s. `bench` learns of a replicated write by reading it, sent no read while its next lock request was unanswered, and had most reads refused.

| Scenario | Deferred writes | Longest delay at the nodes | Late for `bench`, all replicated |
|---|--:|--:|--:|
| `surge --rate 8000` | 11,098 | 0.8 s | 26 |
| `node-fault --fault kill --rate 9000` | 10,691 | 1.0 s | 378 |

**Fix.** A write is late if a read that started after the deadline finds it unresolved. If no read decides, it is still late unless every node answers and its `lock_drain` histogram has no drain above 10 s. The same surge then passed. The printed delays remain upper bounds.

**Test.** `LockDeadlineCheckTest`.
