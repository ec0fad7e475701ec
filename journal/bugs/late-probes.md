# `bench` reported late writes that had landed in time

**Found by** overloaded runs of `bench` ([scheduler](../scheduler.md), [lock deadline](lock-deadline.md)).

**Symptom.** 22 to 1,456 violations of P4 per run, of up to 54 s.

**Cause.** The probes were late. A temporary patch logged the commit of every deferred write, from its lock's release or nominal expiry. The cluster had 2 x 3 nodes with one shard each on three shared cores, 2,000 locked keys and locks of 10 s. `bench` learns of a replicated write by reading it, sent no read while its next lock request was unanswered, and had most reads refused.

| Scenario | Deferred writes | Longest delay at the nodes | Late for `bench`, all replicated |
|---|--:|--:|--:|
| `surge --rate 8000` | 11,098 | 0.8 s | 26 |
| `node-fault --fault kill --rate 9000` | 10,691 | 1.0 s | 378 |

**Fix.** A write is late if a read that started after the deadline finds it unresolved. If no read decides, the run fails with `unconfirmed_deferred_write`, which does not claim that the write was late. The printed delays remain upper bounds.

A first fix passed such a write if the nodes' `lock_drain` histograms were clean. An independent review showed that to be weaker than P4: they reset at a restart, and omit unfinished drains and a late expiry.

**Test.** `LockDeadlineCheckTest`.

## After the restart of a whole site

`bin/test-upgrade` failed with 27 to 57 unconfirmed writes on a busy machine. Release 0.3.0 on both sides failed in the same way, with 35. A log of
every probe showed that the reads were late. No read that started over 6 s after the site's return found its write unresolved.

| Cause | Change | Unconfirmed afterwards |
|---|---|--:|
| The interval between reads was an eighth of the time since the lock's end, including the downtime, so up to 7 s | It follows the time that counts for P4, and includes a failed read's duration (`ReplicationProbeTest`) | 32 |
| Wrong guess: probes waited in their client, behind the 25,000 requests that the load had queued | They overtook that queue. Dropped | 28 |
| The cold site refused most attempts for about 10 s, while it served those requests, the backlog and the importers | Probes have their own connections, and the port sheds load per connection | |
| A probe waited for the answer to a later lock request, which was refused too | It waits only for a request that may have preceded the write's arrival | 0, with both |

The passing run had a load average of about 100, and its longest delay was 8.6 s, so the margin on such a machine is small.
One write in an earlier run was reported as late, by a read 11.8 s after the site's return. That did not recur, and its cause is unknown.
