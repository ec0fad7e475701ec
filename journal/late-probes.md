# `bench` reported late writes that had landed in time

**Found by** overloaded runs of `bench` ([scheduler](scheduler.md), [lock deadline](lock-deadline.md)).

**Symptom.** 22 to 1,456 violations of P4 per run, of up to 54 s.

**Cause.** The probes were late. A temporary patch logged the commit of every deferred write, from its lock's release or nominal expiry. The cluster had 2 x 3 nodes with one shard each on three shared cores, 2,000 locked keys and locks of 10 s. `bench` learns of a replicated write by reading it, sent no read while its next lock request was unanswered, and had most reads refused.

| Scenario | Deferred writes | Longest delay at the nodes | Late for `bench`, all replicated |
|---|--:|--:|--:|
| `surge --rate 8000` | 11,098 | 0.8 s | 26 |
| `node-fault --fault kill --rate 9000` | 10,691 | 1.0 s | 378 |

**Fix.** A write is late if a read that started after the deadline finds it unresolved. If no read decides, the run fails with `unconfirmed_deferred_write`, which does not claim that the write was late. The printed delays remain upper bounds.

A first fix passed such a write if the nodes' `lock_drain` histograms were clean. An independent review showed that to be weaker than P4: they reset at a restart, and omit unfinished drains and a late expiry.

**Test.** `LockDeadlineCheckTest`.
